# Bug 681: two commands misled a new operator

**Found by** following the manual's deployment and restore steps.

**Symptom.** `status` dated a new cluster's last transaction to 1970. `restore --servers` with remote hosts advised `cluster start`, which starts servers on the local machine.

**Cause.** A new cluster issues TIDs from 8 on until its clocks agree, and `status` read every TID as a time. `restore` had one message for both layouts.

**Fix.** `status` shows a time only from `Tids.MIN_CLOCK_TID` on. With `--servers`, `restore` says to copy each directory to its host.

**Tests.** `ClusterCommandTest.removedServerDoesNotDegradeTheCluster` and `RestoreTest.resultNamesTheStartCommandForTheGivenServers`.
