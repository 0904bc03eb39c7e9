# Bugs 800, 768, 894 and 1040: a list of added references was taken as proof of absence

- **Found by:** a model's independent test of release 0.4.
- **Cause:** A commit's added references omit one that moves between its objects, a target that it stores, a version without a list, and everything
  under release 0.1. They prove that a reference exists, and never that none does.

| Bug | Symptom | Fix |
|---|---|---|
| 800 | ZODB's undo deleted an object whose reference a bucket split had moved, or that was linked and stored in one commit | The search follows each later commit that links or stores the object, or writes a possible referrer, whose objects then become possible referrers. It reads their current records |
| 768 | `gc` deleted the target of a corrected list of a version after its snapshot | `Marker` reads the corrected version if the object is already marked, as every object is that was written since |
| 894 | An undo restored a version without a list, whose target `gc` had deleted | The undo is refused if the retired set was written after that version ended. It read-checks the set, and the guard delays such a vote during a retirement. Undoing the sweep itself stays possible |
| 1040 | The undo of a commit of release 0.1 deleted an object that a later one had linked | A commit without a record cannot be undone. `Marker` reads the versions that such commits wrote |

- **Java's undo** has no case like 800. A commit that moves a reference writes its holder, which is a conflict, because that undo never merges.
- **Rejected for 894:** Reading every intermediate version in the marking. That is one load for each write of the retained history, where a run now reads
  only the change log, and it would not cover the undo of a commit before the snapshot.
- **Cost:** After a collection, a commit that replaced a version without a list cannot be undone, even if that version had no reference. ZODB's undo of a
  creation reads more objects if later commits wrote the same containers.
- **Tests:** `ReachabilityTest` and `test_collection.py` compare what `gc`, pack and both undos delete with the reachability on random histories.
  `UndoPlanTest` covers 1040.
