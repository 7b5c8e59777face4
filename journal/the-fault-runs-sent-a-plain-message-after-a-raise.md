# The fault runs sent a plain message after a raise

**Found by** `make chaos`, at seed 70. One of five replays failed.

**How it showed.** A command was made to raise on rank 0, ahead of its sum. Before the monitor had ended the generation for that, rank 0 began another client's queued pipeline, whose `send` raised `MessageRefused`. The checker allows a worker only the ending.

**Cause.** The load, and not the runtime. After any failure on a worker, its messages outside `step()` are refused until `recover()`. The load had not taken that upgrade step of 0.8.0.

**Fix.** In runs that plan a raise, each pipeline is a step. Other runs keep their plain messages, and the checker is as it was.
The first version also put the collectives of those exchanges in steps. Two independent checks, run by models, called that weaker.

**Test.** `test_the_loads_pipelines_are_of_a_kind_that_may_follow_a_planned_raise`.
