# A dropped connection failed a save

**Found by.** It was a known issue.

**How it showed.** A save that was under way while its controller held the GIL for 10 s raised `Unavailable`, though no host had failed.

**Cause.** Agents drop a connection that is silent for 10 s, and its unconfirmed copies with it. The worker's offer had been used up, so nothing was left to begin from.

**Fix.** An offer stays until its save is confirmed or given up, or its generation ends. A save whose connection is closed begins again, up to three times. So it also outlasts the death of a host that had only a second copy.

**Cost.** A save that loses its worker's own host fails 50 ms later.

**Test.** `test_a_save_outlasts_a_dropped_connection` in tests/saved/test_dropped_connections.py.
