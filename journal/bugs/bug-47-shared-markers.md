# Bug 47: containers deleted each other's markers

**Found by** an independent model-written test of platforms.

**Symptom.** Three servers in containers with one `/dev/shm` had one marker. With a voter down, a restart of another left no primary.

**Cause.** A server deleted each marker whose log directory it could not see, which includes those of other mount namespaces.

**Fix.** Such a marker must also be unchanged for a week. A running server writes its marker with each log write.

**Rejected.** Locks, or a cleanup at the start only, would still delete the marker of a container that is restarting.

**Cost.** A deleted cluster leaves 4 KiB of memory for each server for a week. A container that was stopped for longer may start unverified.

**Test.** `DiskMarkerTest.deletesMarkerOfInvisibleLogDirectoryOnlyAfterAWeek`.
