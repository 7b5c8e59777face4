"""A worker reads ahead for frees only while that costs it little."""

from oarlock._worker.early_frees import EarlyFrees


def reads_ahead(commands_between_looks):
    asked, finished, answers = [], 0, []
    frees = EarlyFrees(lambda: asked.append(1), print, 0, 1)
    for count in commands_between_looks:
        asked.clear()
        frees.look(finished := finished + count, [])
        answers.append(bool(asked))
    return answers


def test_long_steps_among_a_flood_of_small_commands_do_not_start_it():
    assert not any(reads_ahead([800, 1, 1] * 50))


def test_it_resumes_soon_after_a_flood_of_any_size():
    assert all(reads_ahead([10**7] + [5] * 30)[12:])
