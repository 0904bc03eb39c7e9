"""Finds the ZODB object on whose behalf the storage runs.

ZODB passes an ``IMVCCStorage`` neither its database nor its connection, and any number of wrappers
may lie in between. Only the call stack identifies them.
"""

import inspect
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any, TypeVar

from transaction import Transaction
from ZODB import BaseStorage, blob
from ZODB.Connection import Connection, TmpStore
from ZODB.DB import DB
from ZODB.DemoStorage import DemoStorage
from ZODB.interfaces import IStorageIteration
from ZODB.mvccadapter import MVCCAdapterInstance

# The methods that the storage looks for, each with the local variables that it reads. A search for
# a renamed one would find nothing, and so skip a check without an error.
_SEARCHED_METHODS = (
    (BaseStorage, "copy", {"source"}),
    (blob, "copyTransactionsFromTo", {"source"}),
    (Connection, "__init__", {"self"}),
    (Connection, "afterCompletion", {"self"}),
    (Connection, "exportFile", {"self", "oids"}),
    (Connection, "newTransaction", {"self"}),
    (DB, "__init__", {"self"}),
    (DemoStorage, "lastTransaction", {"self"}),
    (MVCCAdapterInstance, "poll_invalidations", {"self"}),
    (TmpStore, "loadBlob", {"self"}),
    (Transaction, "_commitResources", {"self", "L", "rm"}),
    (Transaction, "commit", {"self"}),
)


def _check_searched_methods() -> None:
    for owner, method_name, variable_names in _SEARCHED_METHODS:
        method = inspect.unwrap(getattr(owner, method_name, object))
        code = getattr(method, "__code__", None)
        if (
            code is None
            or code.co_name != method_name
            or not variable_names <= {*code.co_varnames, *code.co_cellvars}
        ):
            raise ImportError(
                f"tidemark-zodb needs the Python method {owner.__name__}.{method_name} with the"
                f" variables {sorted(variable_names)}; install ZODB 6"
            )


_check_searched_methods()

_AFTER_COMPLETION = Connection.afterCompletion.__code__
_COPY_LOOPS = BaseStorage.copy.__code__, blob.copyTransactionsFromTo.__code__

_Caller = TypeVar("_Caller")


def find_calling_frame(caller_type: type, method_name: str) -> FrameType | None:
    """Return the innermost frame that runs ``method_name`` on an instance of ``caller_type``."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and not (
        frame.f_code.co_name == method_name and isinstance(frame.f_locals.get("self"), caller_type)
    ):
        frame = frame.f_back
    return frame


def find_caller(caller_type: type[_Caller], method_name: str) -> _Caller | None:
    frame = find_calling_frame(caller_type, method_name)
    return None if frame is None else frame.f_locals["self"]


def find_copy_source() -> IStorageIteration | None:
    """Return the ``source`` of the innermost calling copy loop of ZODB, or None."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and frame.f_code not in _COPY_LOOPS:
        frame = frame.f_back
    return None if frame is None else frame.f_locals["source"]


def list_resources() -> list[Any]:
    """Return the resources of the calling two-phase commit in their order, or none outside one."""
    frame = find_calling_frame(Transaction, "_commitResources")
    return [] if frame is None else frame.f_locals["L"]


def find_finishing_resource() -> object:
    """Return the resource whose ``tpc_finish`` is calling, or None outside a two-phase commit."""
    frame = find_calling_frame(Transaction, "_commitResources")
    return None if frame is None else frame.f_locals["rm"]


def is_followed_by_begin(connection: Connection) -> bool:
    """Return whether ``connection`` calls ``afterCompletion`` to start the next transaction."""
    return sys._getframe(2).f_code is _AFTER_COMPLETION and not connection.explicit_transactions


def list_callers_with(method_name: str, below: Callable[..., object]) -> list[Any]:
    """Return the callers within ``below`` whose class defines ``method_name``, outermost first."""
    callers_by_id = {}
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and frame.f_code is not below.__code__:
        if hasattr(type(caller := frame.f_locals.get("self")), method_name):
            callers_by_id[id(caller)] = caller
        frame = frame.f_back
    return list(reversed(callers_by_id.values()))
