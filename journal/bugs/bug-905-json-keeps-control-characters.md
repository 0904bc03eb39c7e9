# Bug 905: JSON output kept control and bidirectional characters

- **Found by:** a model's independent test of release 0.4.
- **Symptom:** `--format json` printed U+009B, U+202E and U+2028 of names and labels unescaped.
- **Cause:** Jackson escapes only the characters below U+0020.
- **Fix:** `Escapes` has one table for text and JSON.
- **Same mistake:** The `index` commands, the collection names in `ConflictException`, and the client's name in the logs of the server's cache audit and of the client.
- **Cost:** None on the path of a load or commit.
- **Test:** `CertificateCommandTest.jsonOutputEscapesWhatTextOutputEscapes`.
