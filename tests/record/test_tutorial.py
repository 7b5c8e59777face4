"""The tutorial's service goes on from the version that its last run left."""

from tests.test_docs import ROOT, run_page


def test_a_second_run_of_the_tutorial_starts_from_the_first_ones_weights(tmp_path):
    runs = [str(run_page(ROOT / "docs/tutorial.md", tmp_path)) for _ in range(2)]
    assert "Serving version 1" in runs[0] and "Serving version 2" in runs[1]
