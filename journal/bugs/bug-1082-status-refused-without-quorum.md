# Bug 1082: without a quorum, `status` with the role `read` said that no server answered

- **Found by:** a model's independent test of those fixes, with real processes.
- **Cause:** The fixes of bugs 901 and 909 check the policy before the role. The command's second request, for the clients, then closed the
  connection instead of being refused.
- **Fix:** That request needs only what the status needs. Its role check is unchanged, so only administrators get the list.
- **Cost:** None on the path of a load or commit.
- **Test:** `StatusWithoutQuorumTest`.
