# Checkpoints that no reader can tell from good ones

Three kinds of wrong load are under the README's "What no runtime can see". For each, there are two users who hand `load_checkpoint` the same files and the same rule. One must get the result, and the other an error. Oarlock has only the files and the rule, so it must answer both alike.
A guess can still refuse the cases in which the first user is unlikely to exist, and [those are refused](short-gaps-and-convolutions.md). What follows is about the cases in which that user is doing ordinary work.

## Damage with no digest

A review of the manual's caveats, run by a model, found that 0.7.0 had dropped this from its known issues with no fix.

**Proof.** A safetensors file is a header and raw values, with no checksum, and any bytes are valid values. Let D be a copy of a good file in which some values were lost. Load D and save what comes back: the result is D, byte for byte, as `test_zeros_that_a_good_file_could_have_are_refused_only_by_its_digest` asserts. So D is also a good file of another model.
Its holes and dates do not tell the two apart, since copying tools make and fill holes, and set dates. In the expected failure, `test_a_download_that_lacks_a_whole_tensor_and_has_no_digest_is_refused`, that other model merely has one tensor of zeros, as any fresh LoRA adapter has.

**Requiring a digest** would refuse every file that `save_file` or `save_pretrained` has just written. Users would then hash whatever they have, damaged or not.

**Others.** With 64 KiB of a small GPT-2's file zeroed, `from_pretrained` of transformers 5.27.1 loaded four wrong tensors, with no error. `torch.load` of 2.13 returned 16,384 wrong zeros from a file that was damaged alike, although a zip archive has checksums.

## A rule that fits the shapes but not the model

**Proof.** Take a weight W of six rows, and two models that compute `y = W x`. The first goes on with `q, k, v = y.view(3, 2)`, and the second with `q, k, v = y.view(2, 3).T`. Each has two heads, and both save the same names, shapes, values and configuration.
For two ranks, `Split(0, heads=2, layout="qkv")` is right for the first, and mixes the second's heads. A bare axis is right for the second, and mixes the first's. The two differ only in `forward`, which `load_checkpoint` is not given, and which need not have been imported or even written yet.
Both layouts are in use: Phi-3 has the first, and BLOOM the second. A known `model_type` tells them apart, and is checked. For any other, refusing `layout=` leaves the first model with no rule that loads it.

With a name that says nothing, such as `first.weight`, the other user has a plain linear layer or an embedding, for which a bare axis is right. Refusing every cut of an unknown name was tried, and broke over 30 tests. Its only remedy would be a word in the rule that means "I am sure", which both users would write.

**Others.** transformers has no more evidence in the files. It keeps a plan beside each model's code, `base_model_tp_plan`, and Phi-3's gathers the outputs of `qkv_proj` and `gate_up_proj` on every rank. Oarlock's rule is that plan.

The expected failure is `test_a_rule_that_mistakes_how_tensors_are_fused_mixes_no_heads`.

## Scales that were reordered for a kernel

An independent check of suspected bugs, run by a model, made such a file with CUTLASS's tile of 128 by 4.

**Proof.** Let a file hold a weight Q and scales P(S), where P is a kernel's permutation. The plain checkpoint of the model whose weight is Q and whose scales are P(S) has the same bytes, and the same configuration. Cutting along rows is right for that model. Every MXFP4 checkpoint whose shape divides into tiles can be read both ways, so refusing one means cutting none of them.
Statistics cannot decide either: Q is normalized within each group, so it says next to nothing about which scale is its own.

A configuration that names the order, as `checkpoint_format: marlin` does, is refused, and so are scales that were padded to a tile.

**Others.** transformers takes stored MXFP4 scales to be in plain order: it reorders them after loading, and puts them back before saving (`integrations/mxfp4.py`).

The expected failure is `test_scales_that_were_reordered_for_a_kernel_go_with_their_rows`.
