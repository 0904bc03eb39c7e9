"""The ``vandel`` workload of docs/benchmark.md, for a database that only Python can drive."""

import array
import bisect
import itertools
import math
import random
from dataclasses import dataclass

RATES = {"render": 3200, "edit": 1000, "publish": 138, "re-index": 12, "hot": 50}
HOT_OID = 1

_FAN_OUT = 100
_EDIT_WRITE_COUNTS = 1, 1, 1, 1, 2, 2, 2, 3, 3, 4


@dataclass
class Plan:
    read_oids: list[int]
    updated_oids: list[int]
    created_sizes: list[int]
    batch_size: int = 1


def _sample_lognormal(mean: float, sigma: float) -> int:
    return max(1, round(mean * random.lognormvariate(-sigma * sigma / 2, sigma)))


class _Ranking:
    """Draws from ``oids`` by a Zipf law over a fixed random order."""

    def __init__(self, oids: range, exponent: float) -> None:
        self._oids = array.array("q", random.sample(oids, len(oids)))
        weights = (rank**-exponent for rank in range(1, len(oids) + 1))
        self._cumulative_weights = array.array("d", itertools.accumulate(weights))

    def sample_oid(self) -> int:
        weights = self._cumulative_weights
        return self._oids[bisect.bisect_left(weights, random.random() * weights[-1])]


class Workload:
    """The OIDs are the hot node, the index nodes by level from the leaves up, then the content."""

    def __init__(self, object_count: int) -> None:
        self.oids = range(HOT_OID, HOT_OID + object_count)
        self._index_oids = self.oids[1 : object_count * 7 // 10]
        self._content_oids = self.oids[object_count * 7 // 10 :]
        self._first_large_oid = self.oids.stop - object_count // 1000
        leaves = self._index_oids[: len(self._index_oids) * (_FAN_OUT - 1) // _FAN_OUT - 4]
        self._levels = [leaves]
        while len(level := self._levels[-1]) > _FAN_OUT:
            self._levels.append(range(level.stop, level.stop + math.ceil(len(level) / _FAN_OUT)))
        self._content_order = array.array(
            "q", random.sample(self._content_oids, len(self._content_oids))
        )
        self._read_leaves = _Ranking(range(len(leaves)), 1.1)
        self._written_index_nodes = _Ranking(self._index_oids, 0.6)
        self._written_content = _Ranking(self._content_oids, 0.6)

    def sample_size(self, oid: int) -> int:
        if oid < self._content_oids.start:
            return _sample_lognormal(1500, 0.5)
        if oid < self._first_large_oid:
            return _sample_lognormal(11_000, 0.8)
        return min(_sample_lognormal(600_000, 0.7), 4_000_000)

    def create_plan(self, kind: str, client_index: int) -> Plan:
        if kind == "render":
            first_oids = [HOT_OID] if client_index // 10 % 4 != 3 else []
            return Plan(self._fill_with_walks(first_oids, _sample_lognormal(20, 0.702)), [], [])
        if kind == "edit":
            return self._plan_write(6, random.choice(_EDIT_WRITE_COUNTS), 1)
        if kind == "publish":
            return self._plan_write(40, random.randint(10, 40), 1)
        if kind == "re-index":
            write_count = random.randint(100, 500)
            return self._plan_write(write_count + 50, write_count, 100)
        return Plan([], [HOT_OID], [])

    def _plan_write(self, load_count: int, write_count: int, batch_size: int) -> Plan:
        updated_oids: set[int] = set()
        created_sizes: list[int] = []
        while len(updated_oids) + len(created_sizes) < write_count:
            ranking = self._written_index_nodes if random.random() < 0.9 else self._written_content
            if random.random() < 0.05:
                created_sizes.append(self.sample_size(ranking.sample_oid()))
            else:
                updated_oids.add(ranking.sample_oid())
        read_oids = self._fill_with_walks([], load_count - len(updated_oids))
        return Plan(read_oids, list(updated_oids), created_sizes, batch_size)

    def _fill_with_walks(self, oids: list[int], load_count: int) -> list[int]:
        while len(oids) < load_count:
            leaf = self._read_leaves.sample_oid()
            for height in reversed(range(len(self._levels))):
                oids.append(self._levels[height][leaf // _FAN_OUT**height])
            oids.append(self._content_order[leaf % len(self._content_order)])
        return oids[:load_count]
