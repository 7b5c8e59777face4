# What still ends or pins a saved value

**Found by** a model's audit of the manual's caveats. All three are open, and their tests are expected to fail.

| How it shows | Why it is left | Test |
|---|---|---|
| `renew` returns False for a live value, which then expires. It was drained to new hosts, all that its handle names have gone, and the program lists none of the new ones. | The program has no address that answers, so no rule can reach a holder. Holders could only stop expiring drained values, which would break `ttl_s` for all of those. | `test_a_program_that_knows_no_live_host_renews_a_moved_value` |
| A supervisor that is paused or cut off for over a day loses weights whose own `ttl_s` has run out, or that were released. | Holders cannot tell that from the loss of its host. With no bound, each such loss would take room for good, since no call frees another program's claim. The test uses a simulated clock. | `test_a_supervisors_claim_outlasts_a_silence_of_over_a_day` |
| SIGTERM of all agents at once does not finish while a supervisor keeps weights. | An exit would lose the last copy. On two real agents, both exited once the supervisor closed. Restarting one at a time kept the weights. | `test_all_agents_can_stop_at_once_while_a_supervisor_keeps_released_weights` |

The manual's other endings are ones that the user asks for, or the loss of all holders: `release`, `ttl_s`, SIGINT, and the end of a program that owns its agents.
