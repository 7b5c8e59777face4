# With a standby, a supervisor went back and forth between two bad hosts

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** Workers died at each request on two hosts. Every request failed, though two good hosts were idle. With no standby, the seventh was served.

**Cause.** There was one count of endings in a row. The two sessions took turns, and each reset it.

**Fix.** Each host has its own count, which only a generation that ran there resets.

**Test.** `test_a_standby_on_a_second_bad_host_hides_neither` in `tests/fleet/test_supervisor_hosts.py`.
