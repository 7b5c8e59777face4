# A finalizer's work was lost behind a `close` that returned

- **Found by** reading the fix for [exit handlers](close-broke-off-a-thread.md), and reproduced by a model.
- **How it showed.** An object on a worker saved to the store in `__del__`. At `close` that raised `SessionClosed`, Python printed it, and `close` returned.
- **Cause.** A worker watched for such errors only during its exit handlers, and chose its status before it freed its results and modules.
- **Fix.** It watches `sys.unraisablehook` for its whole life, and changes its status from a handler of C's `exit`. So `close` raises. Clean-up on a daemon
  thread does not count, such as the `finally` of a generator that the thread was reading when the end came.
- **A first version** missed an object in a module's globals, as an independent check, run by a model, found. So late in the teardown nothing can be imported, and its call raised `ImportError`
  before it could be refused. The package's names are now loaded beforehand, and such an error from inside a collective counts too.
- **Cost.** A `__del__` that merely tidies the store must now catch `SessionClosed`, as an exit handler must.
- **Tests.** `test_a_close_raises_if_it_breaks_off_a_finalizer` and the two after it, in tests/commands/test_closing.py.
