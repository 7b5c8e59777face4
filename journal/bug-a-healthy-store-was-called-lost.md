# A healthy store was called lost

**Found by** an independent check of the store, run by a model. In each case the client took something else for silence, and then failed for good. The tests are in tests/store/test_store_under_load.py.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A write of 3 MiB at 500 kB/s was restarted for ever. | Progress was bytes that the kernel had taken, and its buffers took them all at once. | The store says how much of a request has come, four times a second. Only that is progress. | `test_a_write_lands_over_a_link_that_is_slow_and_steady` |
| With `timeout_s=0.3`, any longer wait failed. | The store's hold of 0.5 s counted as silence. | A hold is at most a quarter of `timeout_s`. | `test_the_store_holds_a_wait_for_less_than_its_client_will_bear` |
| 32 threads on one client used up the host's ports in 47 s. | Only 8 idle connections were kept, so each barrier dialled 24 times. | Further ones are closed after 5 s unused. | `test_threads_that_meet_again_and_again_keep_their_connections_until_they_stop` |
| `oarlock store` under `ulimit -n 64` went silent. | It kept no spare descriptors with which to name the limit. | It sets its limit as an agent does. | `test_a_standalone_store_under_a_hard_descriptor_limit_names_it` |

Closing idle connections by age happens only at a client's next call, so quiet clients could fill the store's 4,096, as an independent check of the fix showed. The store now drops one that has been unused for 5 s when it has no room
(`test_an_idle_connection_gives_way_and_its_client_goes_on`).

Watching the socket's send queue drain was considered for the slow link. A proxy or a TLS tunnel has buffers of its own behind that queue. Adding the hold to the time limit would have lengthened a session's.
