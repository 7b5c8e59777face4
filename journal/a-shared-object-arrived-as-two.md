# An object that a class shares arrived as two

**Found by** independent checks of scripts' classes, run by a model. It was one of 0.7.0's three listed wrong answers.

**How it showed.** With `T = {}` and `class A: t = T`, a command that changed `T` without naming `A` changed a copy, and objects of `A` never saw it. So it was with any array or object, and with one that only two classes held.

**Cause.** A variable got the class's own object only if that was a dict, list or set, and the call named the class.

**Fix.** The same stand-in now serves every mutable object in a class's data, every class that any command has named, and objects that two classes hold. Naming the class for the caller would also have brought
its methods' variables, and reset them, so only its data is brought up to date. What workers have not remembered is refused.

**What failed.**
- Refusing all such calls was tried earlier. It also refuses `class Model: config = CONFIG` beside a function that only reads `CONFIG`.
- The first version merged two classes' copies only while they were equal. A class that was defined after a worker had changed the object, as when a notebook's cell is run again, could then never be named.
  A class that no command has named now takes the object that is in use.

**Cost.** A worker keeps such an object for as long as the class, even after it has replaced the attribute. A call that reaches one is pickled twice, and is never repeated from a kept start.
Once a class with mutable data is in use, every pickled call compares its objects with that class's.

**Tests.** tests/codec/test_aliases.py. Two of its tests expected refusals of programs that now get the right answer. They assert that answer, and each refusal has a new case.
