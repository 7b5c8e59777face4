# A script's child was killed without a signal

**Found by.** An independent check of the clients, run by a model. [A later rule](what-workers-start.md) signals trainers with their ranks.

**How it showed.** A rank was a wrapper around a trainer that saves on SIGTERM. torchrun signals the rank's process group. Oarlock signalled only the rank, and later killed the trainer.

**What failed.** [Signalling children at once](scripts-lost-their-saves-at-a-stop.md) killed the `xz` that a save went through, and gave two signals to a trainer whose rank passed its own on.
From outside, a rank that has set a flag and waits for `xz` looks just like one that waits for a trainer.

**Fix.** The relay signals a program only where it would have killed it: once the host's last rank has gone, or in the last second of the 30. It then waits up to 30 s for it, and holds back the last rank's exit code so that the command waits too.
So no program gets a signal more than a second before the kill that it got before. A plain fork gets none: it has its parent's handler and an old copy of the weights, and would write them over the parent's save.

**Mistakes in that fix.** An independent check of it, run by a model, found that a spawned pool's worker, which imports the script again, saved its initial state over the rank's. The children of `multiprocessing` and loky now get no signal either.
It also found that ranks which answered a fault's SIGTERM with status 0 passed for a successful job, so their trainers got nothing. And a second Ctrl-C waited out the added 30 s.

**Cost.** A stop may take 59 s. A leftover program that catches SIGTERM and goes on delays a restart by 30 s. A job that succeeds [waits too](a-successful-job-killed-its-compressor.md).

**Open.** A wrapper that outlives the signal keeps it from its trainer for 29 s, which is too late under a scheduler that allows 30. With a frozen rank on its host, or no relay, the job ends without the signal.

**Why no moment is right.** A trial signalled programs together with their ranks. The expected failure passed, and `test_a_stop_spares_a_program_that_the_save_goes_through` failed.
Those two run the same processes and the same code until a second after the signal, and then need opposite things, so no rule can pass both. Any delay between 0 and 29 s only chooses which saves are lost.
0.7.0 spared the program, so that stays. A fork is the same: it may be the trainer, or hold an old copy of its state. The cases of a frozen rank and a lost relay were not attempted. Each needs that fault as well as a wrapper.

**Tests.** Those of trainers and forks in tests/host/test_stopping_scripts.py. `test_a_trainer_gets_its_signal_as_soon_as_its_rank_does` is an expected failure.
