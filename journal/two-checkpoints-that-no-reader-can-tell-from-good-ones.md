# Two checkpoints that no reader can tell from good ones

Both are open, with the expected failures `test_a_download_with_a_short_gap_and_no_digest_is_refused` and `test_scales_that_were_reordered_for_a_kernel_go_with_their_rows`.

**A damaged download with no digest** loads if its gap is short, covers whole tensors or ends as real zeros might. A review of the manual's caveats, run by a model, found that 0.7.0 had dropped this from its known issues with no fix.

No fix is possible. A safetensors file is a header and raw values, with no checksum. Load the damaged file and save what comes back, and the bytes are the same: `test_zeros_that_a_good_file_could_have_are_refused_only_by_its_digest` asserts that.
So one file is both a damaged copy of one model and a good copy of another, and any verdict is wrong for one. Holes do not tell them apart, since copying tools both make and fill those.
Requiring a digest would refuse every file that `save_file` or `save_pretrained` has just written. Users would then hash whatever they have, damaged or not.

**Scales that were reordered for a kernel** are cut as if they were in order. An independent check of suspected bugs, run by a model, made such a file with CUTLASS's tile of 128 by 4.

The same argument holds. The names, types, shapes and configuration equal a plain file's, and any order of the scales is a plain file of another model. Refusing it means cutting no MXFP4 checkpoint.
A configuration that names the order, as `checkpoint_format: marlin` does, is refused, and so are scales that were padded to a tile.
