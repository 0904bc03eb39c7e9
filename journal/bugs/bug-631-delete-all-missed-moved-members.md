# Bug 631: `deleteAll` left members that matched throughout the call

- **Found by:** the model-written [promise check](../promise-check.md), from reading, and then reproduced with a server process.
- **Symptom:** Beside writers that changed the sort value, it returned normally and left 26 to 78 of 20,000 members, in three of three runs.
  With unchanged sort values it left none.
- **Cause:** Both passes continued after the last entry of a page. A member that moved before that position in each was never listed. It takes more than
  one page of members that the first pass has skipped.
- **Fix:** The second pass always deletes the first page, and ends when that page was all that matched in its snapshot.
- **Cost:** The call continues while other writers add more than a page (256) of matching entries during each of its transactions. Before, it followed only
  those that were added after its position, but then without end, even one for each transaction.
- **Test:** `BulkDeleteTest`.
