# A sent model returned no hidden states

**Found by** an independent check of the clients and connectors, run by a model, as a lead.

**How it showed.** A GPT-2 that the controller had built returned `hidden_states=None` on a worker, although the call asked for them.

**Cause.** transformers 5 keeps a table of what each class can record, and fills it in `__init__`. Unpickling does not run that.

**Fix.** A class that is missing from the table is asked itself. The first fix did so only in workers, and an independent check of it, run by a model, showed a fetched model.

**Cost.** One more private name of a library. A version without that name is left as it is.

**Test.** `test_a_sent_transformers_model_gives_its_hidden_states`, and the one after it.
