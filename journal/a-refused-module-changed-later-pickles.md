# A refused module changed later pickles

**Problem.** `test_a_host_reads_what_is_right_of_its_own_copy` failed once in CI, after many clean runs. The
controller sent 20 MiB to each of two hosts, which should have read all but 2 MiB from their own files.

**A wrong guess: a stall.** A download gives up after 3 s without progress, and the case had `keep=True`, which asks
the kernel for huge pages and can be slow. But a chunk whose thread has reached that call is finished even after the
download stops, and here not one had arrived, on either host. That pointed to something which both share: the
controller. A host makes the shard's pickle itself, and reads nothing if its size differs from the controller's.

**Cause.** The controller noted the names in `py_modules` as sent before the workers had accepted them, and that set
lasts as long as the process. One test has a `numpy.py` refused. From then on, that process took every NumPy dtype for
an object of a sent module, and pickled it with a check of its fields. Workers did not. So hosts never again read
their own checkpoints. Results stayed right.

Timing had no part in it. The chance lay in whether pytest-xdist gave both tests to one process. Run in that order in
one process, all 13 cases that expect a host to read its own copy failed.

The same order also gives an earlier chance failure, of `test_a_stalled_disk_delays_no_error_restart_or_close` while
sending. A worker's first read of its file armed the stall, and no worker read. We had put that down to the test's
own race, since a 4 s delay of that read fails alike. The controller now arms the stall, as hashing ends.

**Fix.** The names are noted once the workers have accepted them. Until then only bytes and strings are sent. Workers
have NumPy loaded and so always refuse it, and a checkpoint's pickle holds objects of no other library.

**Not chosen.** Clearing the set after each test would have hidden the fault from the suite, and left it for users.

**Lesson.** When a test fails once and completely, look at what earlier tests left in its process before looking at
timing.
