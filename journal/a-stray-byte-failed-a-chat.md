# The chat server gave a 500 for a stray byte

**Found by.** An independent check of PyTorch and the example servers, run by a model.

**How it showed.** With a Llama 2 or Mistral tokenizer, a valid byte token followed by bytes that are not UTF-8 failed the
request.

**Cause.** The tokenizer replaces every byte of such a run, including those that had been released, and `DecodeStream` raises when
its text changes.

**Fix.** The decoder begins a new stream with the tokens that it has not released. The stream first gets a word, or it would drop
the next leading space.

**Test.** `test_a_stray_byte_becomes_a_replacement_character` in conformance/test_chat_engine.py.
