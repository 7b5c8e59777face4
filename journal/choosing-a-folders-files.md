# Choosing a folder's files

**Problem.** A folder stood for its index or else for all its `.safetensors` files. With a new `model.safetensors` copied over a sharded save,
transformers loaded the new weights and Oarlock the old. A variant, an adapter or a macOS `._` file beside the model was merged in, or failed the load.

**The rule** comes from `_get_resolved_checkpoint_files` in transformers 5.27.1. Its first step is `transformers_weights` in `config.json`, which is
easy to miss: the standard names alone would still load other weights than transformers does.

| Option | Verdict |
|---|---|
| Only transformers' names | Breaks folders such as a lone `consolidated.safetensors`, which 0.3.0 documents. |
| The newest file | Copies and downloads do not keep times. |
| Refuse any folder with two candidates | Refuses hub folders that transformers loads. |
| transformers' order, then the old rule where it has one meaning | Chosen. |

Oarlock refuses in two places where transformers goes on. It does not pass over a dangling `model.safetensors`, since the index beside it may be the older save.
And it cannot read `pytorch_model.bin`, beside which a safetensors file of another name may be only an adapter.

**Headers.** `safetensors.safe_open` checked each header, but it maps the whole file, and reports a file that cannot be opened as absent. Its `deserialize`
needs all the bytes. So the checks, some 20 lines, are now ours, and a test compares them with the library's on 300 generated headers. A sparse file of 256 GiB loads
under an address space limit of 128 GiB. A file's first bytes are compared with known signatures only after parsing has failed, so no valid file is mistaken for a pointer.

**Not done.** A download that has its header and its full size but holes in its data looks valid: the format has no checksums.
