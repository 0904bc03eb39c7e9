# Bug 1274: a server with an empty disk logged "Invalid address ''"

- **Found by:** a model's reading of the logs of other tests.
- **Cause:** MicroRaft needs one initial member, so an empty server has a placeholder without an address. Since a server without a primary dials its members to learn of its removal, it dialed that too.
- **Fix:** `listPeers` omits the placeholder.
- **Cost:** None.
- **Test:** The simulated network of the log's tests fails at an empty address. Eight cases of `MembershipRulesTest` then failed without the fix.
