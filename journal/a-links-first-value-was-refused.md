# A link's first value was refused after an unread error

- **Found by** an independent check of clients' records, run by a model. It had 11 of 77 generations ended over a correctly tagged value.
- **Cause.** A command whose input failed counted as one that could have sent. And a link's first tag settles nothing, since it may be the tag of all values.
- **Fix, in part.** The function and the other refs of such a command are searched, as for one that raised. Its missing input is unknown, so finding nothing is [no proof](a-send-that-no-search-saw.md).
- **A first version** let such a command pass before any value. A check of the change, run by a model, shifted a pipeline in which the missing input was the object that sends. Now only a first value with a tag other than 0 passes. It also shifted steps of `next(job)`, since a builtin leaves no frame to know it by. All but a few builtins now count as able to send.
- **Test.** `test_a_first_value_passes_an_unread_failure_of_an_input_to_a_function_that_cannot_send` in tests/collectives/test_shifts.py.

## What is left

| Case | Why |
|---|---|
| The skipped call is pickled | Its function is lost with the failed load. Loading it again, with a stand-in for the input, would run the program's `__setstate__` twice, and on a false value. |
| The failed command could have sent | Take a send that fails, a `recv` with tag 7, and a send with tag 7. If 7 is the second step's own, the value is right. If it is every value's, the `recv` was the first step's. Nothing differs until a second value, which may never come. Delivering the first and refusing the second would trade an error for a wrong answer. |

The test of both is `test_a_links_first_tag_settles_a_failure_whose_error_is_unread`.
