# Modules are sent as files

## The problem

The manual sent a module with `cloudpickle.register_pickle_by_value`. Each command then got a fresh copy of its globals, so a counter or a cache in it
silently forgot everything. Data files and imports inside functions did not travel at all.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| The route | An argument of the generation's first command, to one worker of each node. Pushes already have checksums, TLS and failure detection. | The agent's `prepare` message: a frame holds 16 MiB, and the agent must not wait for a disk. |
| The form | A private folder, first on `sys.path` and `PYTHONPATH` | An importer or a zip file in memory needs no clean-up, but `Path(__file__).parent / "table"` and native modules need real files. |
| What a submodule brings | Its outermost package with an `__init__.py` | Itself alone: that would hide its siblings on hosts that have them. |
| Clean-up | The folder's name follows from the generation, so the agent, template or relay can remove it, whichever is left. Workers lock it, so that a later session can tell an abandoned one. | The workers' own exit, which a kill skips |

## A controller with older code

A restart must bring new code, but the controller keeps what it imported.

| Option | Verdict |
|---|---|
| Refuse the start | A supervisor could not recover from a fault once a file had been edited. Nor does Python record which text a module came from. |
| Reload the controller's module | Its existing objects keep their old classes, and it runs user code at a surprising time. |
| Refuse all objects of a changed file | A new comment would stop a service that passes a dataclass. |
| **The receiver compares what really crosses** | Chosen |

A name carries nothing old, and means the new code. An instance carries its fields: a named tuple whose fields changed places, or a renamed attribute with a class default, would
give a wrong number. So it travels with their names. A lambda or closure carries its code, which the worker looks for in its own file, ignoring positions.

Values cannot be checked. A constant that the controller took from its old module is an argument like any other, and a field may keep its name and change its meaning.
