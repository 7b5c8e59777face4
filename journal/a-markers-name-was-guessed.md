# A marker's name was guessed, and it became another

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A text that 0.7.0 had saved with `EOS` was restored with `PAD`. In a new save, one vocabulary's marker became another's.

**Cause.** For format 1, the last word before a marker in the pickle was taken for its name, which in `{PAD: "PAD", EOS: "EOS"}` is the other's. For format 2, each holder was entered only by its shortest route, which was a variable.

**Fix.** In format 1 a name counts only if it is the very attribute or global that held the marker, and the source assigns `object()` to it. Otherwise the stored class serves, with its own markers.
In format 2 a holder is entered from every global that leads to it.

**Cost.** With no source file, a class of 0.7.0 that shares a marker with its value stays apart from the program's, as in 0.7.0. A search takes longer if many globals share large data.

**Test.** `test_a_marker_of_format_1_is_never_taken_for_another` and `test_a_marker_is_the_one_that_the_script_makes_whatever_its_variables_now_hold`.

**Open.** In format 1, a marker that is only a default, or is in a container, has no such name, so its class stays the stored one. No fix is possible for all of these.
`class Limit(NamedTuple): most: object = A` stores the same bytes, but for random uids, as one whose default is `B`. If an option chooses the default, the place in the class cannot say which marker the value held.
Both guesses so far gave wrong answers, and a refusal would lose a value that 0.7.0 opens. With its stored class, the value behaves just as it did there.
`test_a_class_of_format_1_whose_marker_has_no_name_gets_the_next_runs_class` is expected to fail.

The fix for format 2 had a hole, and [was replaced](a-search-that-was-cut-short-named-a-marker.md).
