"""Converts between Tidemark's TIDs (microseconds since 1970) and ZODB's serials.

A serial holds the minute, counted in 31-day months from 1900, and a 32-bit fraction of it. That
fraction is finer than a microsecond, so the conversion keeps order and loses nothing.
"""

import calendar
import time
from functools import lru_cache

MAX_TID = 2**63 - 1
_MICROSECONDS_PER_MINUTE = 60_000_000
_MINUTES_PER_MONTH = 31 * 24 * 60


@lru_cache(maxsize=4096)
def to_serial(tid: int) -> bytes:
    """Return the serial of a TID; TID 0, which precedes all commits, gives ZODB's zero."""
    if tid == 0:
        return bytes(8)
    minutes, microseconds = divmod(tid, _MICROSECONDS_PER_MINUTE)
    year, month, day, hour, minute = time.gmtime(minutes * 60)[:5]
    high = ((year - 1900) * 12 + month - 1) * _MINUTES_PER_MONTH
    high += ((day - 1) * 24 + hour) * 60 + minute
    low = -(-(microseconds << 32) // _MICROSECONDS_PER_MINUTE)
    return (high << 32 | low).to_bytes(8, "big")


@lru_cache(maxsize=4096)
def to_tid(serial: bytes) -> int:
    """Return the highest TID whose serial is at most ``serial``."""
    high, low = divmod(int.from_bytes(serial, "big"), 1 << 32)
    months, minutes = divmod(high, _MINUTES_PER_MONTH)
    year, month = 1900 + months // 12, months % 12 + 1
    if year < 1970:
        return 0
    if year > 4000:
        return MAX_TID
    month_length = calendar.monthrange(year, month)[1] * 24 * 60 * _MICROSECONDS_PER_MINUTE
    offset = minutes * _MICROSECONDS_PER_MINUTE + (low * _MICROSECONDS_PER_MINUTE >> 32)
    return calendar.timegm((year, month, 1, 0, 0, 0)) * 1_000_000 + min(offset, month_length - 1)
