# A script's piped input was empty

**Found by.** A lead from an earlier check, and an independent check of the clients, run by a model.

**How it showed.** In `cat prompts | oarlock run script.py`, the script read nothing and the status was 0. Under torchrun it gets the prompts.

**Cause.** Workers descend from an agent, whose standard input is `/dev/null`.

**Fix.** The command hands its own descriptor to each rank, over a Unix socket that answers only the same user. With `--hosts` it cannot, so a rank's input is made
unreadable, and Python's `sys.stdin` names the remedy.

| Not built | Why |
|---|---|
| Copying the input to the ranks | The command would consume input that no script wants, such as that of a shell's `while read` loop around it. |
| Opening `/proc/PID/fd/0` in each rank | That fails for a socket, and gives each rank its own position in a file. |
| Sharing a terminal | Output comes in whole lines, so a script would wait behind a prompt that nobody sees. `input` still raises `EOFError` there. |

**Tests.** tests/host/test_script_input.py.
