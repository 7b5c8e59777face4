# A global object that held its class's default was refused

**Found by** an independent check of the clients and connectors, run by a model.

**How it showed.** With `self.stop = stop or self.STOP`, a call that read a global instance raised `TypeError`. 0.7.0 ran it.

**Cause.** [The refusal of second names](a-shared-object-arrived-as-two.md) looked inside objects, but the search for containers that can arrive as one did not.

**Fix.** Both use one walk. Workers also remember a class's containers that the script's global objects hold.
A default that is no container, such as a tokenizer, is still refused. The upgrade step named only arrays, and now covers it.

An independent check of this fix, run by a model, found two gaps. Only instances that were themselves globals were searched.
And a list that the class had replaced with an equal one was still joined to the class's, as in 0.7.0 for a bare global. A call now checks that the class still holds it.
The next such check found that this walked the attribute for each container, which took 7 s for 4,000 lists. It now does so once.

**Cost.** Such a call walks its variables' objects twice. That check, on a busy machine, saw 180 us against 0.7.0's 18, and 170 ms against 6 with 5,000 objects.

**Test.** `test_a_global_object_may_hold_its_classs_default`, and the three after it.
