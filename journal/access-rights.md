# Access rights and revocation

In a trial of release 0.3, a certificate issued to a comments service edited an article. Withdrawing one certificate took a new authority and new certificates on
400 hosts. The goal was a limit that the servers enforce, at no cost for writers without one.

## Which collection does an object belong to?

Servers never decode objects, and a vote's claims cannot be trusted. No option was timed against another; they differ in what they can prove.

| Option | Verdict |
|---|---|
| An owner in the object index | 4 to 8 more bytes for each of 300 million objects, and a new store format. It would also cover counters and blobs |
| The writer of the current version, from its commit record | Records expire with history, so a right would end after 25 hours |
| Anything that a member refers to | A comment can refer to the article |
| Look the OID up in the collection's map of members | The limited writer writes that map, so it can list any OID |
| Decode the header's membership | The server would depend on the typed format |
| **The stored version's kind and first reference** | Chosen. A member is `PROTECTED`, and its header is encoded first, so its collection's definitions lead its reference list. No format changes |

The definitions refer to every map of the collection, which gives the permitted maps. No grant covers the definitions, or a writer could add a reference to another collection's
index. That is why a limited name cannot build an index.

The price is that objects outside collections have no owner, so a limited name writes none: no counter, map or blob of its own. Creating one is refused too, so that the mistake shows at the first
write and not at the second. Blobs were considered separately and refused: an upload names ranges of OIDs, whose chunks the primary deletes when it expires, and a forged upload could name another writer's.
Undoing a delete is refused because the deleted version, which would name the collection, may be below the horizon.

A hole found while writing the test: the header and the reference list can disagree. A comment whose header names the articles was returned by `articles.findMember`. That call now consults the
map of members when the two differ, which costs honest members nothing.

## Where the policy lives

| Option | Verdict |
|---|---|
| Files beside the certificates | Each server could differ, and a replaced server would lose them |
| The replicated state, by a new log command | Increments of backups hold only commits, so a restore would silently lose every later grant, and a name without a grant writes everything |
| **An object under a reserved OID** | Chosen. Store copies, backups, repair and the commit record work unchanged |

The primary does not learn a forwarded vote's role, only its writer. So no vote may write that OID, and an operator's change is a message of its own, which the primary turns into its own commit.
A standby overwrites the name in it.

A writer without a limit costs one lookup in the object index, to see that the decoded policy is current, and a client without a certificate not even that. A limited writer's vote always takes the path of the checks that may
read the disk. Votes that were granted before a change may still finish. Excluding them would need a lock that every vote shares, and one vote may hold its locks for 60 s.

## Revocation

A certificate is identified by its public key. Serial numbers may repeat between authorities, and anyone can change an ECDSA signature into another valid one, which changes a fingerprint.
A name can be revoked too, for a certificate of which the operator has no copy. The monitor that closes the connections of expired certificates closes these.

Servers' certificates are exempt. Clients read no policy before they trust a server, so the revocation would protect nothing, and members that refuse each other could not commit the correction.
