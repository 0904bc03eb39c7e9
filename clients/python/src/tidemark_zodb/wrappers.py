"""Keeps a storage wrapper, such as an encrypting one, in effect for every ZODB connection.

ZODB calls ``new_instance`` for each connection. Most wrappers forward that call to the storage
and return its result unwrapped, so the instance has to apply the wrapper's transformation itself.
"""

from dataclasses import dataclass

from ZODB.interfaces import IStorageWrapper
from ZODB.mvccadapter import MVCCAdapter
from ZODB.POSException import Unsupported

from tidemark_zodb.records import IDENTITY, RecordTransform
from tidemark_zodb.wrapper_checks import check_snapshots_are_exposed


@dataclass(frozen=True)
class Wrapping:
    """How the records of one storage instance relate to pickles."""

    # The wrapper that calls this instance, if any.
    wrapper: IStorageWrapper | None = None
    # Between pickles and stored records, for references and conflict resolution.
    stored: RecordTransform = IDENTITY
    # The part of that which this instance applies in its loads and stores.
    applied: RecordTransform = IDENTITY

    def add_wrapper(self, wrapper: IStorageWrapper) -> "Wrapping":
        if self.applied is not IDENTITY:
            raise Unsupported(
                f"The wrapper {type(wrapper).__name__} defines new_instance, and the wrapper below"
                " it does not; define new_instance in both or in neither"
            )
        wrapping = Wrapping(
            wrapper, RecordTransform(wrapper.transform_record_data, wrapper.untransform_record_data)
        )
        if isinstance(wrapper, MVCCAdapter):
            check_snapshots_are_exposed(wrapper)
        return wrapping

    def derive_for_instance(self) -> "Wrapping":
        if self.wrapper is None:
            return self
        wraps_instances = hasattr(type(self.wrapper), "new_instance")
        return Wrapping(None, self.stored, IDENTITY if wraps_instances else self.stored)
