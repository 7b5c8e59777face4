# A cut text looked whole over HTTP/1.0

**Found by.** An independent check of the clients, run by a model.

**How it showed.** The GPT-2 server was stopped during a text. An HTTP/1.0 client got status 200, a clean end, and 105 of 1,000 tokens.

**Cause.** The only sign of failure was a missing last chunk, and HTTP/1.0 has no chunks.

**Fix and cost.** Such a client gets no stream, but the whole text with its length, or an error. So it must allow time for all of it:
on a loaded machine, the check's own client now gave up after its 60 s.

**Test.** `test_a_client_of_http_1_0_gets_a_whole_text_or_an_error`.
