"""Corrects the object cache that ``persistent`` uses with ``PURE_PYTHON`` on CPython.

That cache remembers the address of a removed object, and deletes whichever object has its OID when
it is collected. After a saved commit whose finish raised, ZODB disowns the new objects and loads
their OIDs again, so the live objects would leave the cache and miss every invalidation.
"""

from persistent.picklecache import _WeakValueDictionary

_pop_object = _WeakValueDictionary.pop


def _pop_object_and_address(objects: _WeakValueDictionary, oid: bytes) -> object:
    removed_object = _pop_object(objects, oid)
    oids_by_address: dict[int, bytes] = vars(objects).get("_addr_to_oid", {})  # PyPy has none.
    oids_by_address.pop(id(removed_object), None)
    return removed_object


def patch_pure_python_cache() -> None:
    _WeakValueDictionary.pop = _pop_object_and_address
