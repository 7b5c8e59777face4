# Small pipes deadlocked a swap of 32 KiB

**Found by** an independent check of collectives, run by a model.

**How it showed.** With 64 workers on `transport="pipe"`, as a user who is not root, pairs that both sent 32 KiB first got `WorkerStuck`. The manual promises room for 60 KiB.

**Cause.** Past `fs.pipe-user-pages-soft`, each new pipe of a user has 8 KiB. Root is exempt, so no test had seen it.

**Fix.** A link whose new pipes are small is a socket pair instead.

**Test.** `test_a_link_holds_60_kib_even_if_new_pipes_do_not`, in tests/host/test_lesser_systems.py.
