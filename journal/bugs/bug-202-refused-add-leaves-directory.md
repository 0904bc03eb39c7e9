# Bug 202: a refused `member add` left its server's directory

- **Found by** a model's reading of the member commands.
- **Symptom.** With a certificate of the `write` role, the primary refused the change, but `server-3/` stayed with a configuration and a server's key.
- **Cause.** The directory is created first, to reserve the ID, and nothing deleted it.
- **Fix.** After a permanent refusal, the command deletes it unless the primary lists that member.
- **Unchanged.** After a timeout the change may still take effect, so the directory stays.
- **Cost.** One more status request after a refusal.
- **Test.** `MemberChangeTest.refusedAddLeavesNoServerDirectory` fails without the fix.
