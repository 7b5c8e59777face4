# A method with a closure did not compile to one graph beside another stream

**Found by.** The project's own tests of `torch.compile`, written by a model.

**How it showed.** With a second stream open, `fullgraph=True` refused a script's method that had a closure or a mutable default.

**Cause.** Such a method forwards each call to a copy with its command's cells. The compiler could not guard a copy that a call returned, so the forwarding code broke the graph on purpose.

**Fix.** The copy is now an attribute of an object that is a module. The compiler reads that without tracing it, and its guards and the graph's inputs read it again at each call, so each command
gets its own cells with one graph. Tracing the last committed cells was rejected, since it gives a wrong answer when commands overlap.

**Tests.** `test_a_method_with_a_closure_compiles_to_one_graph_beside_another_stream` and the one after it, in conformance/test_compile.py.
