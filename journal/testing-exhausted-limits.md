# The controller at a limit, and how that is tested

## The problem

A controller with no descriptor to spare ended a healthy generation in `status()`, as `StoreLost`. A fetch with no room for its value ended
it too. A first run of `tests/promises/test_exhaustion.py` failed 51 of its 64 cases, most of them as `LinkFailed` or `HostLost`.

## The rule

Where nothing was half done, the error is the call's: `naming_limits` turns it into `ResourceExhausted`. Where frames were read or written and
then lost, `ending_for` ends the generation with `OutOfResources`, since a lost reply may have been an error. Three changes move cases from the
second kind to the first, or out of both:

- A large reply announces its size. If there is no room, its request fails there, and its chunks are dropped as those of a fetch that timed out are.
- A local stream is mapped before it is announced, so one that cannot be mapped can be asked for again.
- A pool that cannot start a thread queues the job, if it has any thread. A push's jobs already had to work with any number.

## Making the limits bite

| Option | Why not, or why |
|---|---|
| Mock the failing call | It finds only the places that one thought of. Kept for a few that no limit reaches reliably. |
| A cgroup's `pids.max` | It needs a writable hierarchy, and cannot single out one process. |
| `setuid` to one unused id | Concurrent runs share its count, and an interpreter under `/root` can no longer import. |
| A random id that keeps `CAP_DAC_OVERRIDE` as an ambient capability | Chosen. `RLIMIT_NPROC` binds, children inherit the right to read, and `prlimit` reaches them all. |

Address space is left 4 MiB: enough for small objects, and less than a thread's stack. Leaks are checked with the collector off.

## What one value missed

Trying each number of spare descriptors and threads found faults that zero did not: a socket pair and a pipe left open by a failed start, and a
heartbeat thread that was joined though it never started. So the test sweeps a start too. It also found that `mmap.mmap` keeps a descriptor for
as long as a traceback holds the mapping, and that one failed import of the `idna` codec made every later dial fail.

## Under TLS, and as an ordinary user

The tests of limits also passed with `OARLOCK_TLS` set, and as a user who is not root, on Debian's Python 3.11.2. The check for leaks had to learn of the descriptor that the controller keeps for each tunnel. Four cases now run under TLS every time.
That run showed that a trace imported a module on the workers, which one with no descriptors cannot do. The template now loads it: `test_a_worker_with_no_descriptors_left_can_be_traced`.
