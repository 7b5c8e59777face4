# The last output of an ended generation

**Problem.** A crashed worker's stack went only to its controller's output. If that was lost too, or nobody kept it, an operator had the ending's one line.

**Choice.** The relay copies what it reads into a memory file that the agent also holds, with a ring for each worker. The agent reads that when the generation has gone, and keeps it beside the ending, in its state folder. `oarlock logs` collects it.

| Other option | Why not |
|---|---|
| The relay sends its tail as it exits | A relay that is killed sends nothing, and that is when it is wanted. |
| One ring for the host | A rank that prints much would push out the stack of the one that crashed. |
| The relay writes to the folder | A stalled disk would then stop commands. |

It costs the relay three small system calls for each read of a pipe, and one descriptor. None of the options was timed.

**Open.** An agent that dies with a generation running records neither its ending nor its output. The session's other hosts do.
