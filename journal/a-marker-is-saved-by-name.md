# A marker is saved by name, or not at all

**The problem.** A bare `object()` means something only by its identity, which no bytes hold. 0.8.0 searched the program's variables for a place that would lead the next run to the like, and took a marker that it did not find for a private one.
That was a guess that permitted. [Installed packages were not searched](a-modules-marker-was-restored-as-a-stranger.md), so a marker from a library's table came back as a new object, and `is` was silently false. The search had been mended in
[one](a-marker-in-a-namespace-was-a-stranger.md) [entry](a-markers-name-was-guessed.md) [after](a-search-for-a-marker-stopped-renewals.md) [another](a-search-that-was-cut-short-named-a-marker.md), and it refused private markers beside any large table.

**The rule.** A marker is saved only if `NAME = object()` makes it, at the top of a module or class, and nothing else is assigned to that name. Any other save raises `TypeError`.

| Option | Outcome |
|---|---|
| Search installed packages too | Tried for 0.8.0: 0.3 to 0.5 s a save with transformers imported, more refusals, and the test still failed. |
| Keep private markers, proved private by their reference counts | Not built. It must count the references inside an arbitrary pickled graph, on the worker and on the controller. |
| The first trial of this rule: with no source, take the one variable that holds the marker | By reading, it permits wrongly. After `phase = KINDS[chosen]` only `phase` holds it, once containers are not searched, and the next run may choose another. |
| The trial's reading of the source, which went by bare names | It would refuse `PAD = object()` in a module that also has an enum member `PAD`, and `cast(Any, object())`. The search used to rescue those. |
| **Read assignments by scope, and refuse with no source** | Chosen. `python -c` has its source in `sys.orig_argv`. A notebook has none. |

**Is ordinary work refused?** Sixteen kinds of library object were saved with no refusal: GPT-2 and Llama models, a model's output with its cache, AdamW with a scheduler, a `DataLoader`, an fx graph, pandas frames and groups, a scikit-learn pipeline and others.
The cost falls on a program's own markers in containers or attributes, such as `self.end = object()`, and on private ones. A value of 0.8.0 that has such a marker opens, but cannot be saved again as it is.

**What stays.** Handles of 0.8.0 hold routes through containers, so following a route stays. `tests/saved/format2/` has some that the release wrote.
The search itself stays for classes that one function made several times. Without it, such a save would be confirmed and then refused in the next run.

## Markers that 0.7.0 did not name

0.7.0 stored a class's definition beside its objects, with a random uid for each marker. Today's class can replace the stored one only if each marker that the two share with the value can be matched with one of today's.

**Part of the listed case could be fixed.** Its test was a named tuple with `limit: object = object()`. The stored `_field_defaults` does name that marker, and it now gets the program's class.

**The rest cannot be.** Take `A, B = object(), object()` and a named tuple whose default is `A if option else B`. Or take `ENDS = {"a": object(), "b": object()}`, whose two items an option swaps.
With both in one program, and with `os.urandom` fixed, the real 0.7.0 wrote the same 6,597 bytes under either option. The next run is the same program, with the first option. A value that held `A` must arrive as `A`, and one that held `B` must not, from the same bytes.
Reading today's source would not help, since it does not say what another module, or an earlier version of the source, had put there. A name such as `PAD` is different only because the manual defines a marker as its name.

So there are three choices. A guess gives wrong answers, as [two did](a-markers-name-was-guessed.md). A refusal was tried, and locks away a value that 0.7.0 opens. The value therefore opens as it did then: with its stored class, whose methods know its own markers.
Plain `pickle` keeps less: in the same program, an unpickled `Thing(1)` did not equal `Thing(1)`.
