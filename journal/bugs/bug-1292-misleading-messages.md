# Bug 1292: three messages named the wrong cause

**Found by** a model's independent test, which followed the manual of release 0.4.

| Command | It said | Fix |
|---|---|---|
| `member add` with a member's address | That the new server's `tidemark.toml`, which did not exist yet, was invalid | `MemberChange` checks the addresses first, and names the member |
| `backup --output s3://b/p` | That a host belongs in `--s3-endpoint` | The message also states the rule for a bucket's name |
| `undo` of a label that only blob uploads have | That no commit matches, although `changes` listed some | The message names the kinds that `undo` skips |

**Test.** `MemberChangeTest.additionAtTheAddressOfAMemberNamesThatMember`. The other two changed only their text.

**Cost.** None.
