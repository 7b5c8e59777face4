from collections.abc import Callable

def call_then(first: Callable[..., None], afterwards: list[object], *arguments: object) -> None:
    """Calls `first(*arguments)`. Then it calls each even item of `afterwards` with the item after it."""
