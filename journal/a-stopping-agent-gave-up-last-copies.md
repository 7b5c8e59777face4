# A stopping agent gave up last copies

**Found by.** The manual stated it. An independent check of restores and maintenance then lost values where there was room, and so did a check of clients' records. Both were run by a model.

**How it showed.** After one SIGTERM, the last room went to a second copy of one value, and another's only copy was lost. Two holders that stopped together gave their shared parts three copies, and lost others for room.
Agents that got SIGTERM while their links dropped large packets lost values in two runs of three.

**Cause.** An agent exited once it had placed nothing for 3 s, whatever the reason and whether or not another host had the value. It moved values in the order of their saves, each to its full number of copies, and each holder tried hosts in an order of its own.

**Fix.** A stopping agent has three aims in turn. It makes one copy of each part that no host which stays has, for as long as that takes. It then makes the other copies. If that gets no further for 3 s, it gives up each copy
whose part a host that is not stopping has just confirmed. Holders that leave try the spares in one order. Only [a later SIGINT](one-signal-counted-as-two.md) loses a last copy; the agent then names it, and exits with 1.
The systemd unit no longer has a time limit for stopping, and the pod's is a year.

**Not kept, and wrong guesses.** Two stopping holders with nowhere to go both wait. Letting the one with the higher identity leave was thought through and dropped: B can tell A that it stays, get its signal, and then count on A, which is by then counting on B.

**Cost.** A fleet that is stopped with values in it waits until they expire or are released, or until that SIGINT. A move takes one more message, and an exit about half a second more. Answers have a new field, which tells draining from stopping.

Each agent keeps to that order only for its own values. So on a fleet that is all but full, one's second copies could take the room that another's last copies need, and that one would wait. In 12 timed stops of two agents
on hosts that ended about 98% full, both exited within 15 s.

**Test.** The first four in tests/saved/test_stopping.py. In test_checks.py, `test_holders_that_stop_together_take_room_for_only_one_copy_until_all_are_safe` and `test_a_copy_is_not_given_up_on_the_old_word_of_a_holder_that_has_died_since`.
