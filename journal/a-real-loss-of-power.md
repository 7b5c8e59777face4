# Saves across a real loss of power

**The question for several machines:** does every confirmed save come back whole, and every confirmed release stay released, when all hosts lose
their unsynced writes at once, amid saves? SIGKILL on one machine keeps the page cache, and the seeded test only imitates a disk.
Three hosts and a controller, of two cores each, answer it with `chaos/power_loss.py`.
