# A damaged renewal blamed the controller

`test_changed_traffic_ends_the_generation` failed once, on a crowded machine, with `ControllerLost` in place of `LinkFailed`. It flips a bit in the first
connection that carries any bytes to a host. Usually that is the link of commands. But the controller also renews its slots twice a second, and if that came first, the agent
dropped the connection and reported that the controller had died. A flip in an idle session gave that cause too, on the connection of renewals.

I first suspected the new native reader of links, which was innocent. Making the test skip that connection would have hidden a wrong cause, which sends an operator to the wrong machine.
So the agent now reports `LinkFailed`, with its host, when the bytes were damaged. The old test is unchanged, and a new one aims at the renewal. Both passed 20 runs, and 5 with processes paused at random.
