"""Hands out cores, each to one job at a time."""
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import TypeVar

from plan import Job, share

Result = TypeVar("Result")


def on_own_cores(jobs: list[Job], cores: list[int], run: Callable[[Job, list[int]], Result]) -> Iterator[Result]:
    """Starts the jobs in their order, each once enough cores are free, and yields results as they come."""
    waiting, free = list(jobs), sorted(cores)
    running: dict[Future[Result], list[int]] = {}
    with ThreadPoolExecutor(len(cores)) as threads:
        while waiting or running:
            while waiting and (count := share(waiting[0].needs.cores, len(cores))) <= len(free):
                own, free = free[:count], free[count:]
                running[threads.submit(run, waiting.pop(0), own)] = own
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                free = sorted(free + running.pop(ended))
                yield ended.result()
