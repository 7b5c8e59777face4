# State in vLLM that a request lost, or got from another

**Found by.** Independent checks of vLLM and of the clients, run by models. The first was only suspected there.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a killed worker, a logits processor that counted its calls began again, so its tokens were repeated. | vLLM makes a request's processor anew whenever the request joins the batch, and calls it for each piece of a cache that it computes again. | The new one is called once for each earlier token, and not for those pieces. | `test_a_processor_that_has_state_goes_on_where_it_was` |
| A request with no thinking budget had another's closing phrase forced into its answer, with no fault. vLLM's own executor does the same. | A row without state that moves onto a finished request's leaves that state in place. | The move first clears its target. | `test_a_request_that_moves_into_a_finished_ones_row_gets_none_of_its_budget` |

That replay gave stand-in logits, and [was replaced](a-processor-forgot-the-real-logits.md).

**A lead that was no bug.** A branch on the hub that moves between restarts changes nothing, since vLLM resolves it once and the workers get that commit. `test_new_workers_keep_the_first_revision_after_its_branch_has_moved` passed unchanged.
