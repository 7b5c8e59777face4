# What the checks of 0.6.0's fixes left open

**Found by** independent checks of failure detection and of supervisors, run by a model, on 448828a. All have since been fixed, at least as they showed here, and each bug's own file says how and what is left. The causes are from reading.

| How it showed | In 0.5.0 | Cause |
|---|---|---|
| A receiver failed in a loop that issues `recv` first, and every later request got the previous one's answer. | Yes | `_collectives/pairing.py` doubts only a value that was sent no later than the failed command. |
| A command failed between two of its values, and all later ones shifted. | Yes | It ignores a failed command that had already moved a value. |
| With one tag for all values, a failed first step shifted the rest. | Yes | A tag's first use is taken for a tag of its own, and the failure is forgotten. |
| `dist.send` and `dist.recv` shifted in a session. | Yes | `isend` and `irecv` do not use the pairing. |
| An error in a command that never sends ended a pipeline. | No | Workers are told of one root for each error that the program gets, and not of those that `on_error` gets. |
| A swap in one command for each rank, or of a class's attribute, mixed weights. | Yes | The barrier after a failed load spans only that command's ranks, and a failed definition sets none. |
| A value that nobody could load ended a session with a slow rank. | No | That barrier is an ordinary wait. |

The new ones are errors or delays. The fixes that caused them stay, because each of those removed a wrong answer, a hidden hang or an outage.

Guessing from the order of commands which `recv` a value was meant for has now failed in both directions: it misses shifts, and it refuses good values. More cases will not mend that.
