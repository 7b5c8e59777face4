# Another Python's bytecode killed its restorer

**Found by** an independent check of restores, run by a model.

**How it showed.** An object was saved under Python 3.11, drained to an agent with 3.12, and restored there. Calling a method killed the worker with SIGSEGV.

**Cause.** A part held marshalled bytecode, and nothing stored said which Python or which format it was.

**Fix.** Classes no longer hold code, so that value now works. A function's code is stored with its Python. The handle and the part each state the format and the Python, so the controller refuses before a byte moves, and a worker before it loads any code.

Format 1 names no Python, and must still open. Even `marshal.loads` is unsafe on foreign code, since it writes to the caches that it expects after each instruction. So the raw bytes are checked for exactly this Python's caches.
That is evidence, and not proof. Every function of the standard library's top-level modules was compiled and checked under each version:

| Accepted | Code of 3.11 | Of 3.12 | Of 3.13 |
|---|---|---|---|
| By 3.11 | 8,402 of 8,402 | 158 of 7,828 | 0 of 7,496 |
| By 3.12 | 673 | 7,828 | 0 |
| By 3.13 | 0 | 0 | 7,496 |

The foreign ones that pass make no call, and read no global or attribute. The 673 use only opcodes whose numbers 3.12 kept. Some of the 158 use opcode 173, which means another thing in 3.11.
So a part of 0.7.0 whose only code is such a function, taken back from 3.12 to 3.11, is not caught. Refusing all code of format 1 would close that, and lose values that open rightly.

**Tests.** `tests/saved/test_formats.py`, which was also run under 3.12 against the files that 0.7.0 wrote under 3.11.

**Cost.** A part grows by about 64 bytes, or 600 with an `axis`. 0.7.0 cannot read the new handles or parts.
