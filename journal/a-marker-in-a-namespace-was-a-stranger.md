# A marker in a namespace was restored as a stranger

**Found by** an independent check of upgrades and the operator's tools, run by a model. 0.7.0 was right.

**How it showed.** With `Special = SimpleNamespace(PAD=object())`, the next run's restored batch counted its padding as tokens.

**Cause.** The search for a marker's names entered only the script's own objects, and exact dicts, lists and tuples with text or numbers as keys.

**Fix.** It enters any object's attributes, subclasses of containers, deques, proxies and partials, and takes enums, classes and tuples as keys.
Refusing a marker with no route was rejected: most are made for one value, and nothing else compares with them.

**Cost.** A save that holds one of the controller's markers walks more objects. One that is only in a set, a key or a container of over 1,000 items still has no name.

**Test.** `test_the_next_run_finds_markers_in_any_kind_of_holder`.
