# Bug 94: another record with equal unknown fields hid their loss

**Found by** an independent model-written test of the clients.

**Symptom.** Old code modified one line of a cart and appended a line of another cart with the same currency, which it does not
declare. The write was saved, and the modified line lost its currency.

**Cause.** The check counted unknown fields without their records, so the appended line passed for the replaced one.

**Fix.** `RecordChanges` counts each record with its fields and with the object or map that it was read from. The record and its
fields alone would still let an equal line of the other cart pass.

**Cost.** None beyond that of bug 7.

**Test.** `FieldLossTest.otherRecordWithEqualFieldsDoesNotHideALoss`.
