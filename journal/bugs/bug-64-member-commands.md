# Bug 64: member commands that overlap or fail

- **Found by:** independent model-written tests of membership.
- **Symptom:** A retried `promote` added a removed server again. Two `add` commands wrote one `server-N`. `add` with an ancestor's directory made a server that could not join. A failed `remove` left its server drained.
- **Cause:** `MemberChange` appended an absent voter; `add` took no lock and compared only the database ID; nothing undid the drain.
- **Fix:** The promotion of an absent member fails. `add` locks the directory and compares the cluster ID. A failed change undoes its own drains, or names the server that it could not reach.
- **Cost:** None. A command that is killed still leaves its drain to `member drain --undo`.
- **Test:** `MemberChangeTest`.
