# Workers' output was lost

**Found by** independent checks of `oarlock run` and of a record of clients' requests, run by a model, and by reading this journal.

| How it showed | Cause | Fix |
|---|---|---|
| On a full disk, `oarlock run s.py > results` lost everything, with no message and status 0. | The console suppressed every exception. | A failed write is counted and reported once, and `oarlock run` then exits with 1. |
| After the network reset one connection, a host printed nothing more, and the session lived on. | A lost link was taken for a finished one. | It ends the generation with `LinkFailed`, like any other link. Dialling again would need acknowledgements, to know what to resend. |
| Output past 16 MiB was dropped when its reader, or the controller, paused for 2 s. | Memory had to be bounded, and making workers wait gets them called stuck. | Both ends spool up to 1 GiB to a temporary file. |
| A wrapper around an unbuffered descriptor that does not block lost lines. | Such a write reports nothing. | The console waits for room first. |
| A very long line was cut inside a character. | It was cut by bytes. | The last character waits for the next piece. |

A spool with room does not count towards holding workers back. Otherwise a reader that resumed slowly would block them until it had read the whole spool.

The first fix lost more than it saved, as an independent check of it, run by a model, showed. A relay's spool outlived the fixed time that the end of a generation waits, so it was killed with 85 MB, uncounted. Spooled text is now
marked. While it comes, the controller moves it to its own disk whatever the reader's pace, and both ends wait for the last of it.

**What is left.** Past 1 GiB, or with no disk, output is still dropped and counted. A program whose output nobody reads now waits at its exit, as `print` would, unless some was dropped. Behind a wrapper, a terminal or
socket can still cut a write short unseen.

**Tests.** tests/host/test_output_losses.py, and the tests of paused readers in tests/host/test_output.py.
