# An array at a bad address got a link blamed

- **Found by** the history check, whose missing page gave `LinkFailed` over sockets and pipes. The check excused that.
- **Cause.** `EFAULT` from a read or a write was taken for a broken connection, like any other error.
- **Fix.** That worker now breaks the operation off, with `CollectiveMismatch`, and the error says what a bad address means. The check demands that, and the right rank.
- **Test.** `test_an_array_whose_file_was_cut_short_gets_no_link_blamed` in tests/health/test_failures.py.
