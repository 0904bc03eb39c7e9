# Bug 210: disk admission omitted the node mirror's patches

- **Found by** a model's reading of the node mirror. No release has this bug.
- **Symptom.** With 1 MiB above `storage.min_free_space`, a standalone server admitted a burst of map commits that added 1.11 MiB to the
  segments of its store and mirror, besides the log.
- **Cause.** An applied commit is charged the nodes that it wrote. Patches and deletes were counted once. Whole versions were already counted
  for both stores, since each encodes them.
- **Fix.** Patches and deletes are counted for each copy.
- **Failed attempt.** Doubling all node bytes charged whole versions four times, and refused a burst at 47% of the available space.
- **Unchanged.** The estimate for a commit in flight is twice its uncompressed nodes, for one store or two.
- **Cost.** On a nearly full disk, a burst of patches is refused sooner.
- **Test.** `MirroredDiskAdmissionTest` fails without the fix.
