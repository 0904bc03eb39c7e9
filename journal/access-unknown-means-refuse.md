# Access: unknown means refuse

Bugs 909, 901, 713 and 912 had one cause. Revocation was a property of the TLS handshake, fed by a monitor every 250 ms from the local store. Every state in which
that store said nothing (not read yet, empty, damaged) meant "nothing is revoked".

## The rule

| Step | Who checks | Against |
|---|---|---|
| Each message, and a client's welcome | The receiving core (`AccessLevel`) | Its applied policy. Data needs a replica that has completed a barrier |
| A vote's validation, and a map's handover | The primary | Its applied policy, by name and key |
| A vote's proposal | The primary | The same: the vote expires if its writer has lost a right since the validation |
| `gc`, a claim of OIDs, a change of the policy | The receiving server, after a barrier (`ConfirmedRequests`) | Every policy that was saved before the request |

The apply thread loads a new policy before it answers that commit or confirms a barrier. So no check waits for a disk, and none sees an older policy than the
commits that its server has published. The monitor remains to close idle connections.

## Options

None was timed against another; they differ in what they refuse.

| Question | Rejected | Chosen |
|---|---|---|
| When is a policy current? | "Once it is loaded": after a crash, the checkpoint may predate the revocation | After the replica's first barrier, for which every client session waits anyway |
| Status and metrics before that | Only for administrators: the scraper has the role `read`, and would be blind during a store copy of hours, or without a majority | By a provisional policy: a current peer's, or else the stored one. An empty store gives none |
| Probes | The same: a failed liveness probe restarts a copying server | They need no policy |
| Requests without a writer field | A tagged field in each of three messages, which a primary of 0.4 ignores | A barrier. They are rare, and it works in a mixed cluster |
| A granted vote after a withdrawal | `PERMISSION_DENIED` without a new validation, which would refuse a commit to a collection that is still granted | `VOTE_EXPIRED`. A new vote gets the exact answer |

Administrators are admitted unless they are known to be revoked, because `member recover`, `verify` and `access reset` must work in exactly these states.

## Cost

The two times are the CPU time of 5 million calls in a loop, in four rounds on a busy host. Whole commits were not timed.

- Each applied entry has one more lookup in the object index: 15 to 24 ns. A vote with a certificate has one fewer.
- Each message with a certificate has two lookups in the sets of revocations: 128 to 146 ns with 100 names and 100 keys.
- A forwarded vote with a certificate has 69 more bytes: the tagged field `WRITER_KEY_ID`. A member of 0.4 neither sends nor checks it.
- With a certificate, each request of `gc` and each claim of OIDs takes one more barrier.

## The generic test

`AccessGuardsTest` runs eight guards against seven entry points, with a policy that is restored, restored to before its creation, imported, damaged, absent, and on
a server that is copying its store. All three of its tests fail on release 0.4.
