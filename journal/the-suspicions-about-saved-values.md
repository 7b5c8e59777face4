# The suspicions about saved values

Independent checks of 0.7.0, run by models, left these with no script. Each was tried on 0.8.0, by a test or by one run with real agents.

| Suspected | Result |
|---|---|
| A cut blocks a repair that another holder could make. | `test_another_holder_makes_the_copy_that_the_first_does_not` |
| A host that was silent once is not asked again. | [Fixed](restores-in-line-blamed-a-healthy-host.md). With two holders paused in turn, two restores in one session both succeeded. |
| With hosts listed by name, copies are missing 12 s after a cut. | With `localhost` as the name, 20 values were whole 8.3 s after a holder froze. |
| A released copy outlives its release. | `test_a_release_during_a_move_frees_the_new_copy` |
| A hold of the GIL loses a supervisor's weights. | With `ttl_s=12`, new sessions had them after holds of 11 and 25 s. A plain `restore` raised `Unavailable`, since the saver's own time had run out. |
| An equal part makes all its holders peers. | `test_holders_of_a_part_that_is_equal_on_all_ranks_keep_in_touch_with_only_a_few` |
| Saves take memory beyond the quota. | They do: 1.6 KB each, over 20,000. The limit on their number bounds that, and the manual gives both. |
| A dict that pickles in another order gets the wrong cuts. | `test_a_random_structure_is_refused_at_the_save_or_restored_as_a_checkpoint_loads` |
| A plain `axis` cuts heads. | `test_what_could_not_be_cut_exactly_is_refused_at_the_save` |
| A transposed tensor comes back contiguous. | `test_tied_weights_attributes_and_strides_outlast_a_cut` |
