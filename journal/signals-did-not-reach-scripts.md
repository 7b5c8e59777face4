# SIGTERM and Ctrl-C never reached a script

**Found by.** Two independent checks run by a model, one of PyTorch and one of use from outside the project.

**How it showed.** A script that saves a checkpoint when it is preempted saved nothing under `oarlock run`. No handler, `except
KeyboardInterrupt` or `finally` ran.

**Cause.** `oarlock run` turned the signal into its own exit, which killed the workers. They also had SIGINT at its default
action.

**Fix.** `oarlock run` asks each relay to send its ranks the signal, and waits 30 s. The generation lives meanwhile, so saving may
use collectives. When it ends for another reason, the relay sends SIGTERM to the scripts that still run. A `KeyboardInterrupt` or
`SystemExit` inside a collective ends the generation as before, but reaches the script as itself.

**Not kept.** The first plan was a thread in each worker that waits for a key in the store. It needs the GIL, and would have kept
a request open for every rank.

**Test.** `test_a_signal_reaches_every_script`, `test_the_others_get_sigterm_when_a_rank_fails` and
`test_an_interrupt_in_a_collective_reaches_the_script` in tests/host/test_run_scripts.py.
