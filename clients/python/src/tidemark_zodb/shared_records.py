"""Reads the agent's table of current records, whose layout docs/agent.md describes."""

import mmap
import os
import platform
import struct
import time
import weakref
from time import clock_gettime

from tidemark_zodb.tid_floor import get_tid_floor

# How long after its request a reply shows that the agent's lease has not expired. The agent treats
# its lease as expired early, by more than this.
GRANT_SECONDS = 0.005

# It counts a suspend of the machine.
CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)

_FORMAT = 0x544D_5254_0000_0001
_HEADER = struct.Struct("=4q")
_MIN_POSITION_INDEX = 4
_LEASE_INDEX = 5
_LOCKED_MUTEX_INDEX = 6
_WATERMARK_INDEX = 8
_GENERATION_INDEX = 9
_MUTEX_INDEX = 16
_HEADER_WORDS = 24
_PROBE_OFFSETS = tuple(probe * 40_507 for probe in range(4))
_ENTRY_HEADER = struct.Struct("=8s8sqqq")
_ENTRY_HEADER_BYTES = _ENTRY_HEADER.size

_unpack_entry_header = _ENTRY_HEADER.unpack_from
_unpack_oid = struct.Struct(">q").unpack
_unpack_snapshot = struct.Struct(">16xqqq").unpack

_mappings: "weakref.WeakValueDictionary[int, mmap.mmap]" = weakref.WeakValueDictionary()


class SharedRecords:
    """One snapshot's view of the table. One thread uses it at a time.

    It answers only under a grant, which a reply of the agent that writes the table gives. The grant
    ends at once when the agent dies or is disconnected, and otherwise after ``GRANT_SECONDS``.
    """

    __slots__ = (
        "_agent_id",
        "_deadline",
        "_generation",
        "_lease_word",
        "_locked_mutex_word",
        "_log_bytes",
        "_log_offset",
        "_mapping",
        "_slot_count",
        "_slots",
        "_snapshot_tid",
        "_socket_path",
        "_tid_floor",
        "_words",
    )

    def __init__(self, socket_path: str) -> None:
        self._socket_path = socket_path
        self._tid_floor = get_tid_floor(socket_path)
        self._deadline = 0.0
        self._agent_id: int | None = None
        self._snapshot_tid = self._generation = self._lease_word = self._locked_mutex_word = 0
        self._slot_count = self._log_offset = self._log_bytes = 0
        self._mapping: mmap.mmap | bytes = b""
        self._words = self._slots = memoryview(b"")

    def revoke_grant(self) -> None:
        self._deadline = 0.0

    def record_grant(self, snapshot: bytes, replying_agent_id: int, request_time: float) -> None:
        """Note a successful ``BEGIN`` or ``LOAD`` of ``snapshot``, sent after ``request_time``."""
        self._deadline = 0.0
        agent_id, self._generation, self._snapshot_tid = _unpack_snapshot(snapshot)
        # A later agent continues the snapshot, but neither maintains the old table nor has
        # waited for its own to reach the snapshot.
        if replying_agent_id != agent_id:
            return
        if agent_id != self._agent_id:
            self._open_table(agent_id)
        if self._mapping:
            self._lease_word = self._words[_LEASE_INDEX]
            if self._lease_word % 2:
                self._deadline = request_time + GRANT_SECONDS

    def _open_table(self, agent_id: int) -> None:
        self.close()
        mapping = _mappings.get(agent_id) or _map_table(self._socket_path, agent_id)
        if mapping is not None:
            _mappings[agent_id] = mapping
            _, _, self._slot_count, self._log_bytes = _HEADER.unpack_from(mapping)
            self._log_offset = 8 * (_HEADER_WORDS + self._slot_count)
            self._words = memoryview(mapping)[: self._log_offset].cast("q")
            self._slots = self._words[_HEADER_WORDS:]
            self._locked_mutex_word = self._words[_LOCKED_MUTEX_INDEX]
            self._mapping = mapping
        self._agent_id = agent_id

    def close(self) -> None:
        self._deadline = 0.0
        self._agent_id = None
        self._mapping = b""
        self._words = self._slots = memoryview(b"")

    def _has_grant(self) -> bool:
        return (
            clock_gettime(CLOCK) < self._deadline
            and self._words[_LEASE_INDEX] == self._lease_word
            and self._words[_MUTEX_INDEX] == self._locked_mutex_word
        )

    def is_snapshot_current(self) -> bool:
        """Return whether ``BEGIN`` would return the snapshot again."""
        return (
            self._has_grant()
            and self._words[_WATERMARK_INDEX] == self._snapshot_tid
            and self._words[_GENERATION_INDEX] == self._generation
            and self._tid_floor.get_tid() <= self._snapshot_tid
        )

    def find_record(self, oid: bytes) -> tuple[bytes, bytes] | None:
        """Return the snapshot's record and serial, or None if the agent has to be asked."""
        if not self._has_grant():
            return None
        try:
            (number,) = _unpack_oid(oid)
        except struct.error:
            return None
        for probe_offset in _PROBE_OFFSETS:
            position = self._slots[(number + probe_offset) % self._slot_count]
            if position:
                offset = self._log_offset + position % self._log_bytes
                mapping = self._mapping
                entry_oid, serial, generation, start_tid, end = _unpack_entry_header(
                    mapping, offset
                )
                if entry_oid == oid:
                    record = mapping[offset + _ENTRY_HEADER_BYTES : end]
                    # Only this check, after the copy, shows that the entry was not overwritten.
                    if (
                        position >= self._words[_MIN_POSITION_INDEX]
                        and start_tid <= self._snapshot_tid
                        and generation == self._generation
                    ):
                        return record, serial
        return None


def _map_table(socket_path: str, agent_id: int) -> mmap.mmap | None:
    """Return None if this process cannot see the table of ``agent_id``, as in some containers."""
    # A read needs its loads in program order. Python has no fence, and only x86-64 needs none.
    if platform.machine() != "x86_64":
        return None
    try:
        with open(os.path.realpath(socket_path) + ".records", "rb", buffering=0) as file:
            header = file.read(_HEADER.size)
            if len(header) < _HEADER.size or _HEADER.unpack(header)[:2] != (_FORMAT, agent_id):
                return None
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except OSError as error:
        if error.errno is None:
            raise  # From the application's signal handler.
        return None
