# Views of a quantized tensor arrived apart

**Found by.** It was left open when [other views](views-arrived-apart.md) were mended.

**How it showed.** A write through a row of a `qint8` matrix did not show in the matrix that had come with it.

**Cause.** Torch pickles each quantized tensor with a new wrapper of its storage, and each wrapper with its own copy of the bytes.

**Fix.** The storage travels as a plain tensor of bytes, and the quantized tensor is built over that. So the one rule for overlaps applies, also between a quantized tensor and a plain one.

**Cost.** A saved quantized tensor names a new function, `_codec.tensors._quantized`. A view still brings its whole storage, as with torch's pickling.

**Tests.** `test_quantized_tensors_that_overlap_arrive_so`, `test_a_write_through_a_quantized_view_shows_in_the_others` and `test_every_kind_of_quantized_tensor_arrives_whole`.
