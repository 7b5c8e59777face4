# An object that a class shares arrived as two

**Found by** independent checks of scripts' classes, run by a model. It was one of 0.7.0's three listed wrong answers.

**How it showed.** With `T = {}` and `class A: t = T`, a command that changed `T` without naming `A` changed a copy, and objects of `A` never saw it. So it was with any array or object, and with one that only two classes held.

**Cause.** A variable got the class's own object only if that was a dict, list or set, and the call named the class.

**Fix.** The call is refused. Each class's record lists the ids of its mutable objects, and a call compares those with what it has pickled and with the other classes in use. Kept starts of repeated calls expire when such a class comes into use.

**What failed.** The first fix made the object one in all those cases, to spare programs that only read it. An independent check of that fix, run by a model, found new wrong answers within minutes:

- `RNG.seed(1)` before each call was ignored after the first, since the controller saw no change and the object now belonged to the worker.
- A waiting `aio` call read a later value of its global, since it carried only a stand-in.
- Bringing the unnamed class up to date overwrote an attribute that a worker had loaded.
- Walking the class's data at each call took a read of one dict from 99,564 commands a second to 9.

A variable that is a fresh copy and data that belongs to the worker cannot both be kept for one object. That fix was undone.

**Left open in 0.8.0,** for [a later rule](one-object-or-a-refusal.md). An object that holds only numbers and text is not refused, since parsed options and `Mode.TRAIN` are such objects. Nor is the copy that an earlier class's methods already have, or an earlier definition of the same class.
A second independent check, run by a model, added a class's view of a global array, two classes of one factory, and an object that was put into a class's data after it was sent.
It also found that NumPy's generators passed, and that UUIDs and pydantic's inherited `model_config` were refused, which has been mended.
That exemption also passes a mutable object that has its own `__hash__`.
Having workers detect a write to either copy was not tried.

**Cost.** Programs that only read such an object are refused too.

**Tests.** tests/codec/test_aliases.py.
