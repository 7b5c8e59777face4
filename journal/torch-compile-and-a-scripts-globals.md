# `torch.compile` and a script's globals

## The problem

A script's method reads its class's namespace, and a script's function got new globals in each command. Both dicts are named `__main__`.
When `torch.compile` traces into a frame whose globals are not the outermost frame's, it guards them as attributes of the module of that
name. So a model that called a helper failed with `module '__main__' has no attribute 'K'`.

## Options

| Option | Result |
|---|---|
| Hide `__name__` from the compiler | Tried. A compiled model silently kept an old global. |
| Every function uses the namespace of any class in its command | Not built. All such commands would be pickled twice, and any closure that outlives its command would see later ones' globals. |
| **The same, only beside a `torch.nn.Module`** | Chosen. It is the mechanism that `global` statements already use. |

Such a function's globals are bound as a method's are: each stream reads its own, and a command on a subset sends them to all workers.
They stay in the namespace until a later command replaces them.

## Compiled code is state

The compiler keeps its results on the code object, which workers cache, with guards on the first run's globals. So the second command that
compiled a script's function failed with `name '__compiled_fn_1' is not defined`. Now a code object that the compiler has seen is copied
before it gets other globals, and is compiled again. Copying for every command would lose the interpreter's specialization in code that
is never compiled. To compile once, keep the compiled function in a `Ref`.

## Other classes

Tracing from a class that is no `Module` into a helper still failed, and had worked in 0.3.0. In a program that uses PyTorch, a command's functions
now also share a class's namespace if its methods hold a script's function, or if any of the code says `compile`. Sharing always would be one rule
less, but a generator that an earlier command returned would have its globals replaced by the next.

A method that forwards to [its stream's copy](streams-and-a-methods-globals.md) gave two stale answers under the compiler, which a test caught.
A graph has no guard on the code of a method that it inlined, so compiled code is dropped when a method starts to forward. And the compiler took the
copy's cells for the forwarder's own, until the copy became [an attribute that it guards](one-graph-beside-another-stream.md).

## What remains

Functions that two commands built from one definition before either was first compiled still share a code object.
