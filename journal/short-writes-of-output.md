# Short writes of workers' output

**Problem.** Under `python -u`, a text file hands its bytes to one `write` and ignores the count. Stopping and resuming a process that waits on a full pipe cuts that write short.
The console already wrote plain files through their descriptors, in a loop. Reading the code showed three other ways to lose lines, and a test confirmed each:
a wrapper around an unbuffered `sys.stdout`, an unbuffered file in UTF-16 or UTF-32, and a full descriptor that does not block, whose `flush` raised and took the batch with it.

| Option | Verdict |
|---|---|
| Always write to the descriptor | Bypasses wrappers that log or colour. |
| Always write at most `PIPE_BUF` bytes, which a pipe takes whole | A wrapper that logs each write would split long lines. |
| Do so only if the file, or the original behind it, can lose a long write | Chosen. `flush` is repeated until it succeeds. |

The first attempt cut writes only for unbuffered files. A buffered one that does not block also loses what exceeds its buffer, as the test showed.

Behind a wrapper the count cannot be seen. So a terminal or socket that cuts even a small write, or an unbuffered descriptor that does not block, can still lose
output there, as it does the program's own.
