# Replacing a method could crash a worker

**Found by.** The model that fixed [the half-built method](a-replaced-method-was-half-built.md), when it ran that case again.

**How it showed.** A worker died of SIGSEGV in `model.step()` while another stream replaced the method.

**Cause.** Python 3.11 frees a class's old attribute before it clears the caches that point to it. The callbacks of our weak references to the method run in between, and let
another thread call it. The first guess, that the search for closures was at fault, was wrong.

**Fix.** `set_attribute` and `delete_attribute` hold the old value until the interpreter has finished.

**Tests.** `test_a_method_is_not_freed_while_its_class_still_offers_it` and the one before it, in tests/codec/test_overlap.py.
