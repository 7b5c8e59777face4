# A global object that held its class's default was refused

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** With `self.stop = stop or self.STOP`, a call that read a global instance raised `TypeError`. 0.7.0 ran it.

**Cause.** [The refusal of second names](a-shared-object-arrived-as-two.md) looked inside objects, but the search for containers that can arrive as one did not.

**Fix.** Both use one walk. Workers also remember a class's containers that its global instances hold.
A default that is no container, such as a tokenizer, is still refused. The upgrade step named only arrays, and now covers it.

**Cost.** A call that shares a container with a class walks its variables' objects once more.

**Test.** `test_a_global_object_may_hold_its_classs_default`.
