# A cut during a pending drain ended the service

**Found by** an independent check of the supervisor under network faults, run by a model.

**How it showed.** A session had nowhere to go from a draining host, and its other host was cut off for 10 s. It never came back until the drain was undone.

**Cause.** A failed search frees the held slots, and a draining host gives none out again.

**Fix.** While nothing serves, such slots belong to the supervisor, and its scheduler renews them. A search only borrows them, and a start that fails hands them back. Holding them cannot deadlock, since nobody else could have them.

**A wrong turn.** At first they were kept after the drain had been undone. A search changes nothing that it borrows, so one more search failed although that host had room.
An independent check, run by a model, then found that one error of `set_up` still freed them. They now outlast that too, if the drain began while the service served.

**Cost.** `drain --wait` also waits while the service is down, or is being set up elsewhere. If the draining host itself is cut off, its reservation still lapses.

**Tests.** `test_a_service_with_nowhere_to_go_from_a_drain_outlasts_a_silence_of_its_other_host` and `test_closing_a_service_that_is_down_empties_its_draining_host`.
`test_a_service_that_is_down_may_have_more_of_a_host_whose_drain_is_undone` counts the searches that fail: at first it only waited for the service, and passed without its fix.
