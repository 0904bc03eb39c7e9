# Bug 93: one instance in two positions overwrote an unknown field

**Found by** an independent model-written test of the clients.

**Symptom.** Old code stored one new `Address` as both the billing and the shipping address. Their stored recipients, which it does
not declare, changed from Alice and Bob to Alice and Alice.

**Cause.** `FieldInheritance` decides by position, but recorded its result by instance. Every position of that instance was then
written with the fields of the first.

**Fix.** It counts the positions in which an instance inherits equal fields, and refuses a write of it in any further position.

**Cost.** Such a write needs one instance for each position. No format changed.

**Test.** `FieldLossTest.instanceInTwoPositionsInheritsOnlyEqualFields`.
