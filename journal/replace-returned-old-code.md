# `replace` returned workers with old code

**Found by.** An independent check of the supervisor, run by a model.

**How it showed.** A `py_modules` file was edited, and `replace_async` waited behind a standby's set-up. A second call was made and given up. The first then returned new workers that ran the old file.

**Cause.** Files were read again only if a call waited for exactly the attempt's version, whereas any later version answers a call.

**Fix.** One function of the roster says whether a version would answer a waiting call. Two limits on slow set-ups had the same test for equality, and use it too. It costs nothing.

**Test.** `test_replace_brings_the_edited_files_though_a_later_call_was_given_up`.
