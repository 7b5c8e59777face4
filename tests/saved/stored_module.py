"""What `stored_program.py` and its workers import."""

CONSTANT, TABLE, OFFSET = object(), {"end": object()}, 5
shifted = lambda number, by=2: number + by + OFFSET  # noqa: E731


class Words:
    PAD = object()

    def __init__(self):
        self.end = object()


WORDS = Words()


def markers():
    return [CONSTANT, Words.PAD, TABLE["end"], WORDS.end]


def multiplier(factor):
    return lambda number: factor * number + OFFSET
