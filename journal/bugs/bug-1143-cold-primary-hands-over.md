# Bug 1143: a primary with a cold page cache hands over (open)

- **Found by:** a model's runs on [separate machines](../separate-machines-0.5.md), once.
- **Symptom:** 8 s after a restart, the new primary handed over because "its disk is too slow", and sent all its clients away.
- **Cause:** Not traced.
- **Test:** None. It has shown only on separate machines.
