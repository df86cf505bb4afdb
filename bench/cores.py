"""Divides the machine's cores among the running programs."""

import contextlib
import os
import threading
from collections.abc import Iterator


def divide_cores(cores: list[int], weights: list[float]) -> list[list[int]]:
    """Gives each program one core, and the others in proportion to `weights`."""
    if len(weights) > len(cores) or not any(weights):
        return [cores for _ in weights]
    shares = [[core] for core in cores[: len(weights)]]
    for core in cores[len(weights):]:
        index = max(range(len(weights)), key=lambda index: weights[index] / len(shares[index]))
        shares[index].append(core)
    return shares


class CoreAllocator:
    """A simulation uses as many threads as its affinity mask has cores, also if that changes."""

    def __init__(self) -> None:
        self.cores = sorted(os.sched_getaffinity(0))
        self.weights_by_pid: dict[int, float] = {}
        self.lock = threading.Lock()

    @contextlib.contextmanager
    def share_cores(self, pid: int, weight: float) -> Iterator[None]:
        """A `weight` of 0 is for a process that has no use for a second core."""
        with self.lock:
            self.weights_by_pid[pid] = weight
            self.update_affinities()
        try:
            yield
        finally:
            with self.lock:
                del self.weights_by_pid[pid]
                self.update_affinities()

    def update_affinities(self) -> None:
        shares = divide_cores(self.cores, list(self.weights_by_pid.values()))
        for pid, share in zip(self.weights_by_pid, shares):
            # A process or a thread may end at any time.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread_id), share)
