# Bug 178: an earlier confirmation hid a clock lag of over 1 s

- **Found by** an independent model-written test of restores.
- **Symptom.** A standalone server's machine paused for 0.9 s, a client connected and left, and the machine paused for another 0.45 s.
  `restore --to TIME` included a commit that was requested 1.3 s after the target.
- **Cause.** A confirmation overrules the disputes that began before it. A dispute was dated by the connection's last change of offset
  above 0.5 s, even if its clock was within the tolerance then. The reading before a commit was ignored below that threshold too.
- **Fix.** A dispute begins with a reading that disputes the server's time. The reading before a commit also counts if it exceeds the
  previous reading's upper bound by 20 ms.
- **Cost.** A client whose clock drifts beyond 1 s disputes commits until the next confirmation, as one whose clock steps does.
- **Test.** `ClientClocksTest.confirmationDoesNotOverruleALagThatExceedsTheToleranceLater` fails without the fix, for both kinds of reading.
