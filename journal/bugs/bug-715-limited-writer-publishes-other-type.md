# Bug 715: a writer that is limited to comments publishes articles to subscriptions (open)

- **Found by:** a model's independent test of release 0.4; the manual states it.
- **Symptom:** A subscription of `Article` delivers a member of `comments`. With a wrong field type, it stops at that object.
- **Cause:** Scans and feeds select by the header, which the writer chooses. The primary checks only the collection, by the first reference.
- **Tried and undone:** In commit 404d3350, readers skipped a member whose collection had no related type, and `openCollection` recorded new
  types. It passed the case. An independent test then found two regressions in plain use, without any grant. Readers silently skipped all
  members of a type that was renamed under 0.4, which never updated the recorded types (bug 1081). And the commit that recorded a type made
  `undo --since` refuse a deployment (bug 1080). Both are worse than this bug, which needs a writer that misuses its certificate.
- **Next:** The primary could check the header's type against the collection at a limited writer's vote. A refusal there is loud, and
  affects nobody else.
- **Test:** `MemberTypeTest.memberOfAnotherCollectionIsSkippedWhateverItsHeaderSays`, an expected failure.
