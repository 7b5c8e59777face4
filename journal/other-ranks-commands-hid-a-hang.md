# Other ranks' commands hid a hang

- **Found by** two independent checks of a record of requests, run by models.
- **How it showed.** A first stage raised before its `send`, and the second waited. There was no `WorkerStuck` while the program sent commands to a third rank, or dropped refs.
- **Cause.** Every worker reads every command, and finishing one was progress, even if it had only passed over it.
- **Fix.** The controller reports the last command that gave each rank something to run or to send back. Once a rank is past that, the monitor gives it no credit for moving on, unless its threads exchange something.
- **Rejected.** A worker cannot decide this alone: passing over others' commands is progress if its own is behind them on a slow link.
- **What still counts.** A fetch of one of the rank's own values, like any command of its own. A program may save a rank's state for a long time before it has it send.
- **A first version** called a rank stuck whose `send` the controller could not yet issue, because another rank's queue was full. A check of the change, run by a model, suspected that. A command that had to wait for room, in the queue or for staging, now counts for every rank. So traffic that keeps the controller waiting can still hide such a hang.
- **Tests.** tests/health/test_others_commands.py.
