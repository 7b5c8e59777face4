# Fused tensors of other names were cut as one

**Found by.** A model that read the manual for caveats about silent errors.

**How it showed.** A bare axis through `in_proj_qkv` or `input_linear` gave one rank the first of the fused tensors, and another the last.

**Cause.** [The checks](fused-tensors-were-cut-as-one.md) looked only at projections whose layout they know.

**Fix.** A weight or bias whose name suggests a fusion is cut only by a rule that says how: `parts=`, a fused `layout=`, or the axis's length as `heads=`. That holds for saved values too.
The names were compared with the linear layers of transformers 5.19 whose outputs are a multiple or a sum.

**Cost.** A right rule for such a name, as for its inputs or for an `in_proj` that fuses nothing, must now give `heads=`.

**Open.** That search also found such layers named `proj`, `linear` and `dense`, as plain ones are. And `layout=` is believed if it fits the shape, unless the model is known to interleave.
No reader can do better in general: two models can have the same names, shapes and bytes, and read the rows in different orders. Only their code differs. Refusing every cut of an unknown name would only make each rule say `heads=`, right or wrong.
`test_a_rule_that_mistakes_how_tensors_are_fused_mixes_no_heads` is an expected failure for both.

**Tests.** `test_a_tensor_whose_name_suggests_a_fusion_needs_a_rule_that_says_how` and `test_a_save_is_refused_if_it_would_cut_such_a_tensor_as_one`. Both failed before.

**Convolutions are still open.** An independent check of this fix, run by a model, cut a `to_qkv.weight` of shape (24, 8, 1, 1) along axis 0, and mixed its heads. `refuse_unknown_fusion` takes any axis before the last two for experts, which is a guess that permits.
It was found too late to test a fix. `test_a_bare_axis_through_a_fused_convolution_is_refused` is its expected failure.
The same check found unfused tensors that are now refused: Qwen3-VL's `linear_fc1`, Bark's `mlp.in_proj`, Aria's `layer_norm_kv`, and stacked experts' biases. The error's remedy, `heads=`, gives their old cuts.
