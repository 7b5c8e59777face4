# A slow start ended with a silent link for output

- **Found by** a repeat of `test_a_start_outlasts_connections_that_each_take_as_long_as_placement_allows` on a loaded machine.
- **How it showed.** `Session()` raised `LinkFailed`: the link for a host's output had carried no bytes for 6.5 s.
- **Cause.** That link had just been given a limit on silence. Its clock ran while the relay was still blocked in its two dials to the store.
- **Fix.** The clock starts when all workers have joined. Until then the start has limits of its own.
- **Test.** `test_a_relay_owes_no_output_before_it_has_connected` in tests/health/test_slow_links.py.
