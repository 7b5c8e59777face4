from concurrent.futures import ThreadPoolExecutor
from contextvars import Context


class Outsiders(ThreadPoolExecutor):
    """Stands for other clients. A block or an update that hands them a job does not own it."""

    def submit(self, *arguments, **options):
        return Context().run(super().submit, *arguments, **options)
