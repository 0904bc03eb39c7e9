"""Wall time and CPU time of a step, and the check of its result."""

import contextlib
import resource
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass


def check_equal(expected: object, actual: object) -> None:
    if expected != actual:
        raise AssertionError(f"Expected {expected!r:.200}, but got {actual!r:.200}")


def _read_cpu_seconds(pids: Sequence[int]) -> float:
    # This is the Linux clock ID that clock_getcpuclockid(pid) returns.
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


@dataclass
class Timer:
    """The client's CPU time is that of this process, its ended children and ``client_pids``."""

    size: int
    client_pids: Sequence[int] = ()
    server_pids: Sequence[int] = ()

    def _read_clocks(self) -> tuple[float, float, float]:
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        own_seconds = time.process_time() + children.ru_utime + children.ru_stime
        client_seconds = own_seconds + _read_cpu_seconds(self.client_pids)
        return time.perf_counter(), client_seconds, _read_cpu_seconds(self.server_pids)

    @contextlib.contextmanager
    def measure_step(self, interface: str, name: str) -> Iterator[None]:
        starts = self._read_clocks()
        yield
        ends = self._read_clocks()
        figures = "".join(f"{end - start:9.3f}" for start, end in zip(starts, ends, strict=True))
        print(f"{interface:12}{name:34}{self.size:7}{figures}", flush=True)
