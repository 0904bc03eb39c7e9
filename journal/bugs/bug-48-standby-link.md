# Bug 48: clients broke a standby's link to the primary

**Found by** an independent model-written test of commits. A restarted standby never served while the primary was at its connection limit. One client's label of invalid
UTF-8 failed the other clients' granted votes on its standby.

**Cause.** The link counted as a client. The standby decoded each invalid byte as U+FFFD and forwarded three, so the primary closed the link for a string above the limit.

**Fix.** Above the limit, a server still serves up to 64 connections that have the server role and name their cluster. Strings are decoded strictly, so a forwarded one
has the length that the standby accepted.

**Cost.** A decoder is allocated for each string, two for a commit. A string of invalid UTF-8 closes its connection; no released client sends one.

**Tests.** `ServerTransportTest.anotherMemberIsServedBeyondTheLimit` and `invalidUtf8ClosesItsConnection`.
