# Fused tensors were cut as one, and heads anywhere

**Found by** an independent check of suspected bugs, run by a model.

**How it showed.** `load_checkpoint` accepted four kinds of wrong rule. A bare axis through Phi-3's `qkv_proj` gave one rank the queries and the other the values. GPT-2 on 8 workers got 1.5 heads each. With no `config.json`, any head could be cut. `down_proj` could be dealt in blocks while `up_proj` was halved.

**Cause.** The check knew only where heads end, ran only if a configuration stated them, and looked at one tensor at a time.

**Fix.** `checkpoint_projections.py` turns each cut tensor that has a known name into one record, with its logical axes, whether it is quantized or not. Three checks read those records: heads, fusions and the block.
The block's check compares each rank's fraction of the inner axis, so it also finds a bias cut unlike its weight, `o_proj` dealt without `kv_heads`, and a rank that lacks the keys of its queries. Unknown heads now need `heads=`, whatever the reason. T5's and DistilBERT's names were missing too.

**Wrong guesses.**

- "Every fused name needs `parts=`" would refuse right rules. BLOOM, Falcon, GPT-NeoX and InternLM2 interleave by head, and gpt-oss by value. For them `parts=` is the mistake. ChatGLM has BLOOM's name and Phi-3's order, so only `model_type` permits a bare axis.
- `c_attn` does not mean a transposed weight: Qwen and GPT-BigCode use the name for an ordinary one. Its shape decides, and decides for the square `c_proj` beside it.
- The first version refused CodeGen, whose `qkv_proj` has four interleaved groups, and would have refused Falcon-7B's right rule: with one key-value head, interleaved and end to end are the same.
  CodeGen turned up in a sweep of the 113 language models in transformers that have a tensor-parallel plan, each split in two by that plan. The same 111 load before and after.

**Tests.** `tests/transfer/test_split_blocks.py`. Real files were planned for 1 to 9 workers, before and after. SmolLM2 by the chat example's rule and GPT-2 by whole heads load on all nine. MiniLM loads on the same five. T5 by bare axes loaded on nine, and now on the four that divide its 8 heads.

**Cost.** Rules that were right by luck, or that are for weights which are gathered before use, must now give `heads=`.
