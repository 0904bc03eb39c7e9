# Bug 805: a pack without collection never frees the bytes of blobs (open)

- **Found by:** a model's independent test.
- **Symptom:** A mounted database had 21.6 MB of current objects, against 1.0 MB.
- **Cause:** Only the collector deletes a blob's bytes, and zc.zodbdgc cannot see them.
- **Open:** Nothing was built. The collector needs a mode in which every object but the parts of blobs is a root. That must not be a tagged
  field: a primary of 0.4 would ignore it, and collect what other databases refer to.
- **Test:** Expected failure: `test_pack_without_collection_frees_replaced_bytes`.
