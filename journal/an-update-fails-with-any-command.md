# An update fails if any of its commands does

**The problem.** 0.8.0 let an update go on after a command's error if its function had caught that error. Python does not record a catch, so 126 lines inferred one from tracebacks and from the last instruction of finished frames, and a special event loop watched every future.
The rule took a sentence with three exceptions. Checks kept finding holes on both sides: [a raised error taken for a caught one](an-update-took-a-raised-error-for-caught.md), [a task's lost error](an-async-update-lost-its-tasks-error.md), and [a caught one that failed the update](an-async-update-failed-for-a-caught-error.md).

| Option | Result |
|---|---|
| Go on mending the inference | Each hole that permits serves half an update. |
| Count an error as handled once anybody has seen it | [Tried before](an-update-succeeded-though-its-command-failed.md), and wrong. |
| **Any failed command fails the update** | Chosen. It is also the rule of `exclusive`. |

**The price.** This rule was here once, and was [given up](a-caught-error-stopped-every-restart.md) because an update could not probe for something optional. It still can, by catching the error inside the command and returning a value. The error's note says so.
Errors that arise on the controller, such as a missing checkpoint, are no command's, and may be caught as before.

**What went.** The inference, the special loop, two hooks in the ledger of failures, and each block's record of its barriers. Thirteen test programs that caught an error and succeeded now assert that the update fails, and that the old weights serve.

**A wrong guess.** A function may also catch the exception that broke off an `exclusive` block. It seemed enough to check the generation afterwards, since such a block ends it. That ending is posted to another thread, and the existing test saw the update succeed. The update now asks the block's owner.

**Tests.** tests/fleet/test_update_outcomes.py.
