# A preload served old weights, configuration and paths

**Found by.** Four independent checks, each run by a model: of shards, of the operator's tools, of a newcomer's use, and of
suspected wrong answers.

**How it showed.** A preloaded module read weights with safetensors, `np.loadtxt` or `pkgutil.get_data`, listed a folder, followed
a link or tried an optional import. After a change, `restart()`, `replace()` and new sessions silently had the old value. A folder
that had appeared on `sys.path` was never searched.

**Cause.** The agent kept the template for later generations, and judged it by the files that it had seen opened. No such list is
complete: native code, listings, links and the network all escape it.

**Fix.** A template with a preload serves one generation, and the watch on `open` is deleted. The agent answers a stop only once
that template has gone, so the next import never meets the old one's locks, ports or finalizers.

**Test.** `tests/host/test_preload.py`: `test_every_generation_gets_the_present_data_however_it_was_read`,
`test_a_folder_that_has_appeared_on_the_path_is_searched` and `test_a_restart_imports_only_once_the_old_preload_has_let_go`.

**Other attempts and costs.** An audit hook, with reuse only for restarts, was not built: a restart would still miss native reads.
Every restart now pays for the imports, which is seconds with PyTorch. A standby hides that. This replaces the design in
[what-a-template-depends-on.md](what-a-template-depends-on.md).
