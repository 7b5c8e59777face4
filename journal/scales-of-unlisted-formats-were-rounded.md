# Scales of unlisted formats, and of other files, were rounded

**Found by** an independent check of PyTorch's public reports, run by a model.

**How it showed.** `dtype="bfloat16"` rounded the scales of optimum-quanto's INT4, torchao's one scale for a tensor, and an FP8 scale whose weight was in another file. A cut of quanto's packed bytes was accepted.

**Cause.** A scale was protected only as part of a layer, and a layer was found from its weight. The search for unknown formats looked only under the weight's own prefix, which quanto nests, and skipped scales of one value.

**Fix.** An unknown layer now takes every tensor of its module but the bias, whatever the names. A tensor in no layer is protected if only a quantizer would use its name, or if the configuration names a quantization and the name may be a scale's. Such a scale is not cut either, since nothing could compare its cut with its weight's.

**Not done.** Refusing `dtype=` for every unknown `quant_method` would stop loads that are right, and would not help quanto, which writes no such key. Protecting every `scale` would leave the norms of plain models unconverted.

**Tests.** `tests/transfer/test_unlisted_quantizers.py`. Files from optimum-quanto 0.2.7 itself, in 2, 4 and 8 bits and FP8, kept their scales and were refused a cut.

**Cost.** In a quantized model, an ordinary tensor with "scale" in its name keeps its stored type, unless its own `Split` gives a `dtype`.
