# A global that a function had set met newer code

**Found by** an audit of the manual's caveats, run by a model.

**How it showed.** A module of `py_modules` sets `SCALE` in `configure()`. After an edit and a `restart()`, its old lambda multiplied by the old scale, and called the workers' new function to divide. 7 came back as 0.07.

**Cause.** `check_globals` skipped any name that a function of the module assigns, on the guess that a difference there is the program's own state. That guess permitted.

**Fix.** The exception is deleted.

**Cost.** Once a sent file has been edited, such a lambda is refused even if the difference is only state. The error says to pass the value as an argument. An independent check met that with a table that a function loads, after an edit to a comment.
`test_a_lambda_of_older_code_is_refused_if_its_globals_have_changed` relied on the exception, and now keeps that value in a closure.

**Test.** `test_a_lambda_of_older_code_is_refused_if_a_function_sets_its_global_otherwise`.
