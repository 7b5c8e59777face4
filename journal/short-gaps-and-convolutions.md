# Refusing short gaps and fused convolutions

Both were in the README's list of wrong answers, each with an expected failure. They were listed beside cases that [no reader can see](checkpoints-that-no-reader-can-tell-from-good-ones.md), but these leave a trace.

## A gap of under 1 MiB

A lost block of a file begins and ends at multiples of 4 KiB in the file. A model's own zeros do that only by chance.

| Rule | Outcome |
|---|---|
| Probe each mebibyte, as 0.8.0 does | Misses any shorter gap. |
| A first sketch: refuse zeros whose ends are within 16 bytes of such multiples, if they begin inside a row | Would refuse `np.eye(1024, dtype="float32")`. Its 1,023 runs are each 4 KiB long, and move by 4 bytes a row, so one is aligned. `np.eye(2048)` has two. |
| **Chosen:** both ends are inside rows of a matrix, and the blocks on either side have no 8 zero bytes in one word | Below |

The neighbours keep sparse matrices and masks out. Vectors are left out, because a fused bias can be `cat(q_bias, zeros, v_bias)`: with 1,024 floats each, one offset in 512 would refuse a good file. A row of padding ends with its row, wherever it lies.

Twelve published checkpoints were tried with no digest: GPT-2, DistilGPT-2, T5, BERT, MiniLM, SmolLM2, Whisper, wav2vec2, ViT, DINOv2, DETR and ResNet-50. None was refused, and none has 4 KiB of zeros in a row at all.
Each then got 100 gaps of 64 KiB, one at a time, at random multiples of 4 KiB. 1,023 of the 1,200 were refused: 90 to 100 in each transformer, but 39 in DETR and 11 in ResNet-50. A convolution's rows are its last axis, which is too short to have an inside.

**Cost.** A file with no digest is now read once more, from its first wanted tensor to its last: 0.05 to 0.08 s a GiB from the page cache, on one thread for each file. A file that does not fit in memory is read from its disk again, as one with a digest already is. Probing each 64 KiB was not built: it would miss single blocks, and makes 16,384 small reads a GiB.
A supervisor's later sessions skip this, since [their pin](pinned-checkpoints.md) is a digest.

## Convolutions

The checks took a weight's last two axes for its outputs and inputs, and any axis before them for stacked experts. A convolution's outputs come first, so `to_qkv.weight` of shape (24, 8, 1, 1) was cut as one tensor.

Now only a name with `expert`, `moe` or `switch` in it exempts a leading axis. The first sketch did that only for names that suggest a fusion. It missed the known projections, which take another path: `attn.qkv.weight` as a convolution was still cut as one, and `attn.q.weight` through a head. Those now get a matrix's checks on axis 0, or on axis 1 for the output projection.
Their usual axes are checked as before, so this only adds refusals. A stack under another name gets one too, with the remedy `Split(0, heads=N)`.
