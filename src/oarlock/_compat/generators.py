"""The random generators that libraries make as a template imports them."""

import sys


def reseed_libraries() -> None:
    """For a newly forked worker. `random` and `tempfile` see to their own."""
    for name in ("numpy.random", "sympy.core.random"):
        if module := sys.modules.get(name):
            module.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()
    dummy = getattr(sys.modules.get("sympy"), "Dummy", None)
    if dummy and hasattr(dummy, "_prng"):  # Or two workers' dummy symbols would be equal.
        dummy._prng.seed()
        dummy._base_dummy_index += dummy._prng.randrange(10**7)
