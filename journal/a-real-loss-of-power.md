# Saves across a real loss of power

**The question for several machines:** does every confirmed save come back whole, and every confirmed release stay released, when all hosts lose
their unsynced writes at once, amid saves? SIGKILL on one machine keeps the page cache, and the seeded test only imitates a disk.
Three hosts and a controller, of two cores each, answer it with `chaos/power_loss.py`.

At 823e04b4, with TLS, a domain for each host and two copies, all three hosts lost power together three times, each time amid saves of 1 KiB to 40 MiB a rank and
releases. Their agents started again 4 s later. Each check covered every handle so far:

| Loss of power | Saved, and whole | Released, and gone | Lost, wrong or back again |
|---|---|---|---|
| First | 42 | 85 | 0 |
| Second | 93 | 304 | 0 |
| Third | 190 | 723 | 0 |

**What it does not show.** These virtual disks never tear a block of 4 KiB, and any `fsync` there also saves all new names. So only the seeded test would
notice a missing `fsync` of a folder. I did not run a build without `fsync`, to see this check fail.
