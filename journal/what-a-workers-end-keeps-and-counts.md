# What a worker's end keeps, and counts

## Files that are left open

The aim is to keep whatever plain Python keeps. [An earlier probe](an-annotation-kept-a-file-open.md) suggested that little was missing. A new one put an open gzip file in 26 places, under Python 3.11 and in a worker.
Python finished it in 11, and the worker in 6. The five others were attributes of modules that a worker inherits, such as `threading.excepthook` and `warnings.showwarning`. Python collects those modules whole. In a worker, inherited frames keep them,
so they were emptied last, after `gzip`.

Now, after the teardown's collection and before any module is emptied, the worker drops what is new in inherited modules, and collects again. It finishes all 11. Daemon threads have stopped by then.
The first version did not collect, and the test showed that a class, which is a cycle, then keeps its file. It also showed that Python can finish one behind `copyreg`, so that table is cleared there too.

A `logging.StreamHandler`'s file and `sys.excepthook`'s lack their ends under Python too, and still do.

An independent check, run by a model, patched `time.time` in a command, and a hook's finalizer then found `None` there and lost its write. Functions are now dropped after the other values have been collected.
A finalizer that the patch itself keeps alive still finds `None`.

## Output on a slow link

Of 500,000 bytes printed behind a slow link at a fault, those that had not come were not counted. The count cannot go on the output's link, where it waits behind them. The link for commands closes before the workers' last second.
But an agent answers `Stop` only once the relay has gone, so the relay tells its agent the total, and every answer carries it. The controller subtracts what it heard. A host that is lost has given its total up to its last answer.

That count made `oarlock run` exit with 1 after a restart that succeeded. It still reports every attempt's loss, but only the last attempt's decides its status.

## A survivor that is killed

Its second cannot be longer, because of the 10 s bound, and a Python file cannot be flushed without the GIL. Nothing had confirmed those bytes. So docs/promises.md states the limit, and the tests assert what does hold.
