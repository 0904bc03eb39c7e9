import random

from ZODB.TimeStamp import TimeStamp
from ZODB.utils import maxtid, p64, u64, z64

from tidemark_zodb.serials import MAX_TID, to_serial, to_tid


def test_serials_keep_order_and_time():
    generator = random.Random(1)
    month_end = 1_803_859_200_000_000  # 2027-03-01, after a month of 28 days
    for tid in [month_end, *(generator.randrange(10**15, 4 * 10**15) for _ in range(10_000))]:
        serial = to_serial(tid)
        assert to_tid(serial) == tid
        assert to_tid(p64(u64(serial) - 1)) == tid - 1
        assert abs(TimeStamp(serial).timeTime() - tid / 1e6) < 1e-5


def test_extreme_serials():
    assert (to_tid(z64), to_tid(maxtid), to_serial(0)) == (0, MAX_TID, z64)
