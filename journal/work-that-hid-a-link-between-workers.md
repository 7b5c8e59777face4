# Other work hid a silent link between two workers

- **Found by** an independent check of recorded histories, run by a model.
- **How it showed.** Packets between two hosts were dropped, and nobody had an error after 30 s. Either a thread waited in `recv` while its worker's commands went on, or another stream
  kept taking the GIL for 2 s during a sum.
- **Cause.** A message's link was timed from its whole stream's last progress. And every hold, at either end, started a link's clock again.
- **Fix.** A wait shows when its own direction last moved, and when a poll last found nothing. Such a poll speaks for all holds before it. The writer's holds stop counting once it has
  written the whole message, or has found the link full.
- **What cannot be told.** Bytes may lie unread during the reader's latest hold, so the verdict can come that one hold after the 7 s.
- **Tests.** tests/health/test_hidden_links.py, in both directions. Holds of 1.2 s were too short for it: the old code passed with some.
