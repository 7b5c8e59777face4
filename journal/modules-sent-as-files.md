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

## An independent check, run by a model

**A fault deployed whatever was on the disk.** After an edit and a killed worker, the GPT-2 example resumed a text with another model. 0.6.0 gave the same text, since its code travelled by value.
Replicas and standbys could likewise run different code for good. A supervisor now keeps the archive of its first session, or of its last `replace()` that set one up,
and resolves relative paths once. A private copy in each example would have left every other service with the fault. Replacing all sessions whenever the files differ would roll out half a `git pull`.
`Session.restart()` still reads the files again, since the program asks for that.

**The comparison of fields had holes in both directions.**

| Case | Was | Change |
|---|---|---|
| Two fields of a `msgspec.Struct`, or of a frozen dataclass with slots, change places | `top_p` got the temperature | Declared fields keep their order. That also refuses a reordered plain dataclass, which is simpler than knowing who pickles by position. |
| A base in another sent module, or of a script's class | A renamed field read its default | The sender names the sent packages among the bases, and both sides compare those. |
| A combination of flags | `A\|C` became `A\|B` | A flag's members are its fields. |
| pydantic's `Page[int]`, whose module depends on who made it; a `Protocol`'s subclass, which gains an `__init__` at its first use | Refused with no edit | The sender's packages count, and only their own methods. |
| An object that is both an argument and a script's class's attribute | Arrived as two | The check wraps that recipe, and no longer comes in its place. |

A lambda still brings the controller's copy of its globals, as one from any module does.

On three hosts with TLS that could not see the files, a package with data, a native extension, lazy imports and DataLoader workers of all three kinds worked.
Two replicas and a standby gave 43,404 replies through random edits, kills, pauses, updates and replacements. None mixed versions within a reply, or was older than the last `replace()` or `update`.
