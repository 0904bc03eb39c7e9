package dev.tidemark.storage.segment;

import org.jspecify.annotations.Nullable;

/**
 * Gives every 32nd version of a frequently written object a pointer 32 versions back, and every
 * 1,024th a pointer 1,024 back, so that an old snapshot does not walk through all later versions.
 * It counts only whole records; one that ends a chain of patches otherwise points to the base. The
 * table is direct-mapped; a slot goes to the object that writes it most. Thread-safe.
 */
final class SkipPointers {
  private static final int SLOT_BITS = 14;
  private static final int SHORT_STRIDE = 32;
  private static final int LONG_STRIDE = 1024;
  private static final int MAX_CREDIT = 64;

  private static final class Slot {
    long oid = -1;
    int credit;
    long versionCount;
    long shortAnchor;
    long longAnchor;
  }

  private final @Nullable Slot[] slots = new Slot[1 << SLOT_BITS];

  /** Returns the skip pointer for a new version that supersedes {@code previousAddress}. */
  synchronized long addVersion(long oid, long previousAddress) {
    if (previousAddress == RecordAddress.NONE) {
      return RecordAddress.NONE;
    }
    int index = (int) ((oid * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - SLOT_BITS));
    Slot slot = slots[index];
    if (slot == null) {
      slot = new Slot();
      slots[index] = slot;
    }
    if (slot.oid != oid) {
      if (--slot.credit > 0) {
        return RecordAddress.NONE;
      }
      slot.oid = oid;
      slot.credit = 0;
      slot.versionCount = 0;
    }
    slot.credit = Math.min(slot.credit + 2, MAX_CREDIT);
    // An anchor's own address is known only when its successor arrives.
    if (slot.versionCount % SHORT_STRIDE == 0) {
      slot.shortAnchor = previousAddress;
    }
    if (slot.versionCount % LONG_STRIDE == 0) {
      slot.longAnchor = previousAddress;
    }
    slot.versionCount++;
    if (slot.versionCount % LONG_STRIDE == 0) {
      return slot.longAnchor;
    }
    return slot.versionCount % SHORT_STRIDE == 0 ? slot.shortAnchor : RecordAddress.NONE;
  }
}
