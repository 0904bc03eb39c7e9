# Bug 87: the publishing checker threw instead of reporting

- **Found by** a build of the [speed work that did not land](../../experiments/unlanded-speed-work/README.md), in which a test that plants a fault failed once.
- **Cause.** If the planted fault lost an article's publication, its first recorded write was an edit, which the checker applied to an empty text.
- **Fix.** Such an edit starts from the original text. The violation had already been recorded. Only the benchmark changes.
- **Test.** `PublishingCheckerTest.reportsEditOfUnpublishedArticle` fails without the fix, with "bound must be positive".
