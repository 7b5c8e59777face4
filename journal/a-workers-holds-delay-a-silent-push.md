# A worker's holds of the GIL delay the error of a silent push

- **Found by** an independent check of failure detection, run by a model, which saw 12 s once.
- **How it showed.** One push's connection was silenced while another stream of its worker kept taking the GIL. The error took 12 to 28 s with holds of 1.6 or 3 s, and 7 to 13 s with shorter ones.
- **Cause.** The controller excuses all of a hold after its first second, since the push's bytes may lie unread, and never learns that they did not. Bytes that came before the silence are also read, and answered, one hold at a time.
- **Open, with no attempt.** A worker's report that it has no push in hand is not enough: its thread may have read bytes, and be waiting for the GIL to say so. It needs a proof for each connection, or a receiver that needs no GIL.
  Only the second would meet the 10 s.
- **Test.** `test_a_workers_repeated_holds_of_the_gil_do_not_delay_a_silent_pushs_error` in tests/health/test_open_detection.py, an expected failure.
