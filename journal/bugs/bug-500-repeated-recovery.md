# Bug 500: a recovery in place with a wrong list could not be corrected

**Found by** an independent model-written test on separate processes.

**Symptom.** One of three survivors ran `member recover --servers` with a mistyped second address. Repeated with the right list, as the manual says, it
still printed another cluster ID than the others, and told the operator to deploy an empty server over the second survivor. After a list
with only its own address, every repetition was refused. Either way the first election never happened.

**Cause.** The first run replaces the log and the configuration, and the second read the former members from those. An omitted survivor was then a new server, with another
member ID. The check for [three remaining voters of four](../reboots-beside-dead-voter.md#forced-recovery) read the same members, so a repetition with a shorter list skipped it.

**Fix.** Until the fork has started, `ParentCluster` reads the members from the log and configuration in `data/recovered/`. The check that no old member answers uses that cluster's ID too.
A separate file of members would have been a new format, for facts that those files already hold.

**Test.** `SiteLossTest.survivorsAtDifferentPositionsKeepTheLongestHistoryAndItsCaches`.
