"""Divides bulk writes into commits."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

_BATCH_BYTES = 8 << 20
_BATCH_OBJECTS = 4096

_Item = TypeVar("_Item")


def split_batches(
    items: Iterable[_Item], get_size_bytes: Callable[[_Item], int]
) -> Iterator[list[_Item]]:
    batch: list[_Item] = []
    batch_bytes = 0
    for item in items:
        batch.append(item)
        batch_bytes += get_size_bytes(item)
        if batch_bytes >= _BATCH_BYTES or len(batch) == _BATCH_OBJECTS:
            yield batch
            batch, batch_bytes = [], 0
    if batch:
        yield batch
