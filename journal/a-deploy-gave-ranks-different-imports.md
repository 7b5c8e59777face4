# A deploy gave ranks different versions of a module

**Found by** an independent check of the manual's caveats, run by a model.

**How it showed.** A file was edited between two ranks' first imports of it. Their sum was 101, for 2 or 200.

**Cause.** Only `preload` compared versions.

**Fix.** The first rank to import a file records its digest in the store. Another rank that finds other contents raises `Refused`, if they share a host, or if either's file, or a link to it, has changed since its worker began.
Hosts whose files differed all along are left alone, and so is `importlib.reload`. Refusing every file that is newer than the session needs no store, but would stop a notebook from importing what it has just written.

The first version also recorded imports that failed, so a mended `SyntaxError` was refused as another version. An independent check of the fix, run by a model, found that. A count of ranks now lets the last failure take the record back.
It also refused during `preload`, which has its own check and tries the start again. It refused a settings file that each host generates, and its keys changed `num_keys()`, which a test of PyTorch's saves caught.

Comparing the files of `site-packages` would cost thousands of round trips. So a worker notes the installers' `RECORD` files as it starts, and refuses the files of a package whose record has been replaced, even if no rank has imported it yet.
The files' own times would not do: uv and conda link them from a cache, so making another environment changes those.
An independent check of this fix, run by a model, found that a package could be both installed and upgraded during a generation. The first record of a new package that a rank imports is now kept in the store.
It also imported a package while pip was still unpacking it, and had written no record. While a record is missing, new files that no record lists are now refused. A first try passed its test, and failed with real pip, which only renames the old record.
The next compared a file's time of change with the records' of modification, and so refused untouched files from an archive. And 3 of 13 repeats of a test showed that a worker could note the records after `Session()` had returned.

**Four gaps were closed later.** All were found by reading. An independent check of the clients, run by a model, also showed the `ImportError`, and the last one after a deploy just before the start.

- A rank took its fallback for a package that pip had just removed. It also did so for a changed file, since that refusal was an `ImportError`. A failed search is now refused if its place held a package at the start, or if the store shows that a rank has imported it.
  With real pip, a rank's search found nothing 295 to 849 times in each of three upgrades, and with the fix never.
- A package that is new in the generation had no first record to miss. Its files are now compared through the store, as the program's own are.
- A full store turned the comparison off. These keys now have 32 MiB past the limit, and beyond that the import is refused.
- Two hosts that had each got a different new version were taken for hosts that generate their own settings. That guess permitted, so both are now refused, and the error names `runpy.run_path` for the second.

The loop with real pip then found a fifth. A rank that had read a new `RECORD` before pip finished it kept that list for good, and so imported the new version. A changed record is now read again, and one that ends within a line counts as missing.

An independent check of those fixes, run by a model, found two regressions and a gap:

- A host that generates or installs a module when its import fails was refused, because another host had been quicker. An absence now counts only against an import on the same host.
- Settings that a launcher wrote just before the start counted as new, through the 2 s that were allowed for coarse clocks. Those now apply only to a time of whole seconds.
- The finder of `pip install -e` comes after Python's, so its top-level files were never compared. They now are.

**Left open in 0.8.0.** Data files, modules that are loaded by path, from zip files or by other libraries' finders, files in Python's own folders that change with no record, and fallbacks for a module that comes later. [A later rule](one-version-of-each-module.md) closes what can be closed.

**Cost.** Three store calls, and up to three keys, for each of the program's own or newly installed modules that a worker imports. Two `stat`s for each of a library's.
An import that fails took 0.4 to 0.9 ms in place of 0.13, on a loaded machine. Where its folders have changed it also asks the store, and took 1 to 2.8 ms.

**Tests.** tests/host/test_deploys.py.
