# Bug 901: a server with a replaced disk accepted revoked certificates

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** The server answered a revoked certificate's `status` during its store copy, and saved its commits at the end.
- **Cause:** An empty store read as "nothing is revoked". Garbage collection and claims of OIDs used the last loaded policy, which was empty in a new replica.
- **Fix:** A replica serves data to applications only after its first barrier. Until then it takes the policy for status and metrics from a current peer. See
  [the design](../access-unknown-means-refuse.md).
- **Cost:** While no peer of release 0.5 is current, a server with an empty disk gives its status and metrics only to the role `admin`.
- **Tests:** `AccessGuardsTest.policyIsRestoredToAnEarlierTidAndBeingCopied`, `AccessCheckTest`.
