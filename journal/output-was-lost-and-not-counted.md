# Workers' output was lost, and not counted

**Found by** reading, and shown by an independent check of the manual's caveats, run by a model. Part of it is open.

**Behind a wrapper.** With `python -u`, a tee as `sys.stdout` and a terminal that does not block, about 80 of 2,000 lines went missing. A terminal can cut even a small write short, and the text layer ignores the count.
While the console's thread writes through a wrapper, it now stands in for the `write` of the raw file beneath, and writes the rest. Making the descriptor block would have changed it for the shell too, and a socket cannot be reopened.
The test is `test_nor_does_one_around_such_a_terminal` in tests/host/test_output_losses.py. It costs one more call for each write behind a wrapper.

**On a lost host.** A host was frozen while its worker printed 20 lines, and then killed. None arrived, and none was counted. No count can be right: the controller gets the same bytes whether or not that worker printed.
Only a `print` that waited for the controller would close the gap, and native code and child processes write straight to a pipe. The session's error names the lost host.
The expected failure is `test_what_a_lost_host_had_printed_is_shown_or_counted`, in the same file.
