# A reader that keeps losing its GIL dates a silent link late

- **Found by** a repeat of `test_a_gil_that_is_taken_again_and_again_hides_no_silent_link` on a loaded machine. An independent check of detection, run by a model, once saw 18.5 s.
- **How it showed.** No error had come 10 s after a link went silent.
- **Cause.** A link is timed from the last bytes that its reader took. Bytes that came before the silence wait in the socket while another stream holds the GIL, so each hold before they are read
  moves that date. The error took 8 s as a rule, and 9.5 to 9.8 s in some runs where the holds began at once.
- **Open.** Dating it by the socket's time of last arrival, from `TCP_INFO`, was considered and not built. Under TLS a worker holds only a socket pair, which has no such time. And a hold fills the socket, so a healthy
  link's last arrival is as old as the hold too, and would be blamed if the next bytes took a moment.
- **Tests.** The reader's cases are an expected failure, unchanged, as `test_a_readers_holds_that_race_with_a_silence_do_not_delay_its_error`. The first test now covers a reader whose holds begin after the silence.
