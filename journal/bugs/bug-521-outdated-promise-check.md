# Bug 521: `bin/check-promises` failed although every promise held

**Found by** running it. It takes minutes and is not part of the build, so two changes had outdated it unnoticed.

| Failure | Cause | Fix |
|---|---|---|
| "The restored objects differ" | It compared two exports byte for byte. An export now follows a server's record addresses, which a restore changes | It compares listings in OID order, which also have each object's TID, and lets `import` compare the export |
| `FULL_DISK_REFUSES_COMMITS` | It filled one disk of three. That primary hands over, and commits are refused only without a majority that has space | It then fills a second disk. The rule is unchanged |
