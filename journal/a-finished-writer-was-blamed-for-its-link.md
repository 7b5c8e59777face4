# A writer that had finished was blamed for its silent link

- **Found by** repeats of `test_a_gil_that_is_taken_again_and_again_hides_no_silent_link` with holds of 1.2 s, which an independent check of changed tests, run by a model, asked for.
- **How it showed.** In 3 of 8 runs a writer's case failed. In a script, 2 of 6 runs gave `WorkerStuck` for the idle writer, in time, where `LinkFailed` was due.
- **Cause.** While a writer's GIL was held it counted as still owing its message, even if it had written all of it. Its limit then raced with the link's.
- **Fix.** A hold counts only while some of its bytes are unwritten.
- **Test.** That one, in tests/health/test_hidden_links.py.
