# Bug 888: survivors derived different cluster IDs from one correct list

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** A replica was down while members 5 and 6 were added. Survivors 3, 4 and 6 ran `member recover` with the same list. All succeeded, server 4 got
  another cluster ID, no primary was elected, and a repetition was refused.
- **Cause:** Server 4 took the address of 6 for a new server, with ID 5 and the default peer address. The cluster ID was a hash of the member IDs and both addresses.
- **Fix:** The ID depends only on the parent and the listed addresses. The members come from the elected log: the fork keeps each membership entry at its index, with the
  new members as its content, instead of an empty barrier. A survivor that missed an addition then has an older membership, so it accepts the peer that it does not know,
  and replaces its guess when it catches up, as any lagging member does.
- **Why a wrong guess is safe meanwhile:** It has as many voters as the true membership, and a member that it made up never answers.

| Option | Verdict |
|---|---|
| Refuse an unknown address unless an option declares it new | Breaks the documented command for two survivors, and makes the operator edit a configuration during a disaster |
| Let the survivors exchange their members during the command's wait | A new protocol, for commands that need not overlap |
| The first primary logs the membership | The lagging survivor would refuse that primary's connection before it could vote |
| Keep the membership entries | Chosen |

- **Cost:** Releases 0.4 and 0.5 derive different IDs, so every survivor must run the command with one release. A repetition with 0.5 corrects a run of 0.4.
- **Remains:** The lagging survivor still writes a directory for the server that it takes for new, needs `--authority` for that under TLS, and has a wrong `[[members]]`
  entry in its configuration. Its output says to follow the survivor that names fewer new servers. One that knows no majority of the list is refused, with the remedy.
- **Test:** `SiteLossTest.survivorThatMissedTheAdditionOfAnotherJoinsItsCluster`.
