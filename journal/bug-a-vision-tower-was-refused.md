# The check for cut heads refused a good split of a vision tower

**Found by** reading the new check, and reproduced by its test.

**How it showed.** `{"*": 0}` raised `ValueError` for a tower whose heads are narrower than the language model's, though it cut none.

**Cause.** Every `q_proj` was judged by the top level of config.json.

**Fix.** A tensor is judged by its own tower's section, and only if its shape agrees with that section's `hidden_size`.

**Test.** `test_another_tower_is_not_judged_by_the_language_models_heads`, in tests/transfer/test_right_weights.py.
