# A deploy gave ranks different versions of a module

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A file was edited between two ranks' first imports of it. Their sum was 101, for 2 or 200.

**Cause.** Only `preload` compared versions.

**Fix.** The first rank to import a file records its digest in the store. Another rank that finds other contents raises `ImportError`, if they share a host, or if only one's file, or a link to it, has changed since its worker began.
Hosts whose files differed all along are left alone, and so is `importlib.reload`. Refusing every file that is newer than the session needs no store, but would stop a notebook from importing what it has just written.

The first version also recorded imports that failed, so a mended `SyntaxError` was refused as another version. An independent check of the fix, run by a model, found that. A count of ranks now lets the last failure take the record back.
It also refused during `preload`, which has its own check and tries the start again. It refused a settings file that each host generates, and its keys changed `num_keys()`, which a test of PyTorch's saves caught.

Comparing the files of `site-packages` would cost thousands of round trips. So a worker notes the installers' `RECORD` files as it starts, and refuses the files of a package whose record has been replaced, even if no rank has imported it yet.
The files' own times would not do: uv and conda link them from a cache, so making another environment changes those.
An independent check of this fix, run by a model, found that a package could be both installed and upgraded during a generation. The first record of a new package that a rank imports is now kept in the store.
It also imported a package while pip was still unpacking it, and had written no record. While a record is missing, new files that no record lists are now refused. A first try passed its test, and failed with real pip, which only renames the old record.
The next compared a file's time of change with the records' of modification, and so refused untouched files from an archive. And 3 of 13 repeats of a test showed that a worker could note the records after `Session()` had returned.

**Still open.** A package that is missing in the middle of its upgrade looks like an optional one that was never there. One that is new in the generation has no first record to miss. Neither fix was tried.
Files in Python's own folders that change with no such record are not compared, nor is one that `spec_from_file_location` loads, which asks no finder. Nor are two hosts' files that are both new, or anything while the store is full or out of reach. A data file that a program opens cannot be told from one that is meant to change,
such as new weights, so no fix is known for those. `py_modules` covers both for the program's own packages.

**Cost.** Two store calls, and two keys, for each of the program's own modules that a worker imports. Two `stat`s for each of a library's.

**Tests.** tests/host/test_deploys.py.
