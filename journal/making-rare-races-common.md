# Making rare races common

## The problem

The suite of about 2,560 tests passed several times in a row, and then failed twice on other machines, each time in a different test.
About one run in five failed. A run takes five minutes on 32 cores, so repeating it would have found one cause every half hour.

## What we tried

The tools were scratch code, and are not in the repository.

| Disturbance | Finds | Result |
|---|---|---|
| Hold random threads of the run for 1 to 200 ms, for 8 to 25% of their time | Signals that go to another thread | Three causes in six runs. Most of the suite does not notice pauses so short. |
| The same for 100 to 900 ms | Waits of under a second that decide an outcome | Most of the causes below, and some errors that were right but late |
| Sleep 0.25 to 32 ms just after `write`, `send`, `close` or `Event.set`, through `LD_PRELOAD` and a `.pth` file | Work that a thread does after it has woken another | Repeated one such race in 7 of 32 tries. Random holds had never hit it, since they mostly land on sleeping threads. |
| Make one wait always lose: one host answers 0.4 s late, or an error's grace is zero | Every test that depends on that wait, in one run | Eight tests, and two |
| The whole suite on two cores, undisturbed | Preemption at any point | Six causes in four runs, of which the other ways had shown one |

The holds use `ptrace`. `SIGSTOP` and `SIGCONT` would wake the processes that a test has frozen, and cannot hold one thread of several.
Being traced counts as a context switch, so the test of an idle worker's wake-ups cannot run that way.

## Faults of the system

| Fault | Remedy |
|---|---|
| A Ctrl-C that the kernel gave to another thread never ended `get`, or a wait for room in a queue | They wait in slices |
| Likewise the alarm that ends an exiting worker's wait for its threads, so exit handlers never ran | The alarm repeats |
| `restart` lost output if a relay was silent for 0.1 s | It gives up so soon only after a fault |
| A pool thread held a pushed array just after waking its caller, so `scatter` held two of an iterator's values | Only the group holds a job |
| A thread that freed a block while the worker exited changed the registry of `weakref.finalize` under Python's walk, which then skipped the user's finalizers | Ours have their own registry |
| A slow look at the other sessions could make the next look take a busy one for idle. This cause was found by reading, after one failure. | An interval starts when the last look ended |

## Faults of tests

- **Which hosts a session gets.** Placement passes over a host that answers 0.1 s after the others, as it should. Tests that count on the list's order now use
  the fixture `patient_placement`. We did not apply it everywhere, since most tests should run with what users get.
- **A rank that starts late.** It never begins a command once the generation has ended, so it cannot witness the error. `witness_together` waits for all first.
- **A test's own delay inside one of the system's waits.** Two spent an error's 0.75 s of grace on polling the status. One held pushes for so long that their links counted as silent.
- **An import inside a sum.** Workers import a test's module to find its classes, and on two cores one took 7 s longer than its peers.
- **A port between two servers.** An agent restarted on its port found it in use, presumably by another test. `kept_address` holds it with a socket that does not listen.
- **Something that is only true for a while.** A slow rank finished its steps before `oarlock status` had started, and the demo's restarts were counted while one more was coming.

## What is left

A pause of 0.6 s could turn a `CollectiveMismatch` into the `CommandError` behind it, which [was mended](a-pause-let-an-error-overtake-its-ending.md). One of 0.3 s could cost an error its stack.
In 0.8.0, six pauses of 0.6 s of the stuck worker, around the verdict, cost none. A worker that does not run for over a second still gives no stack, since the error must not wait.
Errors promised within 10 s came late under the longest holds. With over ten runnable processes a core, a start under TLS sometimes took over 5 s and failed.
600 pushes at once to two workers starved a link for 6.5 s on two cores that ran four other tests, so that test now runs alone.
