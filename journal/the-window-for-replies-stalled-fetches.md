# The window for replies stalled fetches

**Found by** an independent check of large transfers, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A proxy stopped passing bytes to a host during a fetch, beside another stream's queued steps. The fetch stood still for 40 s, with no error. | Only receipts opened the window, and nothing timed them. | A window that has been shut for a second with no receipt no longer applies. |
| Through a tunnel with a round trip of 30 ms, 96 MiB took 5.3 s, against 0.4 alone. | The window was sized once, by the last hop's round trip. | It grows while receipts come as quickly as ever, and shrinks once they show a queue. |

Failing the link for a missing receipt would end a session whose fetch could have finished. Deleting the window would have mended both too, but [small replies would wait again](bulk-traffic-gives-way.md).

**Tests.** The first two of tests/transfer/test_slow_paths.py. The second runs the window on a simulated link.

**Cost.** Other streams' replies can wait behind up to half a round trip more of a fetch. On a link that takes over a second for 128 KiB, they wait behind all that the host has queued.
