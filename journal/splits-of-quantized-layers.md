# Splits of quantized layers

**Problem.** Four workers split a 4-bit `k_proj` with two heads, and each got half a head, with no error. The check compared the stored shape with `hidden_size`, and took a mismatch, or a name such as `qweight`,
for leave to go on. Nothing related a weight to its scales. A fused weight cut with `parts=2`, beside scales cut by a bare axis, has all the right shapes and the wrong values.

**Decision.** A table gives each format's tensors in terms of the logical outputs and inputs. One check turns each rank's part of the weight into logical ranges, and those into the part of each other tensor that it needs.
The rule must give exactly that. Names and dtypes decide what looks quantized, and that can only add refusals. A cut of such a layer is permitted only by a row that fits every one of its tensors.

Options that were thought through and not built:

| Option | Why not |
|---|---|
| Cut the companions without being asked | A tensor that no pattern matches is documented to arrive whole. A program that slices its own scales would silently get other shapes. The error spells out the `Split` instead, and a seeded test follows those remedies. |
| Compare fractions of each axis, with no table | 192 rows with 2 scales may be blocks of 96, or of 128 and 64. GPTQ and AWQ use the same names and pack different axes. ModelOpt packs `uint8` along inputs for NVFP4, and along outputs for INT4. |
| Trust `desc_act` | It may be absent or stale. `g_idx` is small, and is read only for layers that are cut. |
| Rewrite `g_idx`, `weight_shape` or bitsandbytes' state for each rank | Hosts make a share's bytes from their own copies of the file, so each would need the formats too. compressed-tensors' reader gave the same results with the whole's `weight_shape` as with each part's. |

**Evidence.** Sixteen layers were quantized and dequantized by the formats' own packages: auto-gptq 0.7.1, autoawq 0.2.9, compressed-tensors 0.21.0, nvidia-modelopt 0.49.0, MLX 0.32.5 and bitsandbytes 0.51.0.
Each was loaded with every choice of axis for every tensor, in five kinds of split. "Wrong" includes a part on which the reader raised.

| 1,420 rules | Right | Wrong | Refused |
|---|---|---|---|
| 0.6.0 | 147 | 1,167 | 106 |
| Now | 136 | 0 | 1,284 |

Eight right ones are new: `heads=` on a scale that serves several heads. Nineteen are now refused. Each gave a wrong part of a tensor that the comparison did not use: `weight_shape`, an input's scale, or an ordered `g_idx`.
Cuts of bitsandbytes' 4-bit layer were counted as wrong without dequantizing, since its state holds the whole's shape: they are 56 of the 1,167.
Three more rows were checked later, with every choice of axes in nine kinds of split. No wrong rule loaded. MXFP4 in blocks was dequantized by transformers' reader: 36 right, and 144 refused.
AWQ's GEMV has only a CUDA reader. For it and ModelOpt's INT4, each rank's tensors were compared with what the package's own packer makes of that slice of the weight: 21 and 24 right, and 222 and 57 refused.

**Wrong guesses.**

- A rank that lies within one block can use a copy of its scale, so that was first allowed for groups too. The values are right, but compressed-tensors' reader rejects half a group (2 of those rules). It is now allowed only for two-dimensional blocks.
- `heads=` equal to the stored length means "cut anywhere". But AWQ stores a `k_proj` of 256 outputs in 32 words, and 32 is a common number of query heads. That number is no longer taken for leave.
- Stacked experts' `g_idx` was first read as one vector, which made it look like act-order.

**Heads.** The old check also permitted any cut under latent attention, in a tower with no section, under keys such as `n_head`, and whenever `heads=` was given, even the queries' count for a `k_proj`.
Now a tensor's heads are known only if the configuration accounts for its shape, and a bare axis through unknown heads is refused. The default models of 34 types in transformers were split in two at each projection with a known name.
Only Falcon's were refused, rightly: it has 71 heads.

**Cost.** CPU seconds to plan a load of 10,000 layers for 8 workers, with no file read, in three alternating runs on a busy machine:

| | 0.6.0 | Now |
|---|---|---|
| bfloat16 | 0.48, 0.57, 0.41 | 0.51, 0.73, 0.68 |
| FP8 with block scales | 1.00, 1.25, 0.87 | 2.30, 2.53, 2.38 |

**What is left.** Bytes that were reordered for a kernel, with the same names, shapes and configuration, cannot be seen. Each layer is checked alone, so nothing says that `down_proj` is cut as `up_proj` is, or that a fused tensor needed `parts=`.

**An independent check, run by a model,** planned 17,628 loads of full-sized layers of Llama, Qwen and DeepSeek, in 26 formats and configurations, for 2 to 64 ranks. It compared each with its own account of which values a rank needs, and dequantized nothing.
No wrong split loaded. The only right ones that were refused had AutoRound's other name, `intel/auto-round`, which is now accepted. The remedy for a cut block, followed for `down_proj` alone, left `up_proj` with parts of other sizes, so it now says to change both.
It left three refusals of right splits, since permitting each would be a guess: a symmetric GPTQ layer without its `qzeros`, a fused FP8 weight with one scale for each of its three parts, and a bare axis where `config.json` leaves the heads to defaults, as LLaVA's does.
