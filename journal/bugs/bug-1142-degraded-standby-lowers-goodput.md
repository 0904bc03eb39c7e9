# Bug 1142: under overload, a degraded standby leaves its load to the others (open)

- **Found by:** a model's runs on [separate machines](../separate-machines-0.5.md), at afbc7192.
- **Symptom:** At 9x, two runs saved 4,306 and 5,201 commits a second, against 6,349 in one run of c92ded15. Clients also refused 21,537 and 6,374 renders. Steal time differed between the runs.
- **Cause, inferred:** A standby was declared degraded in both. It then served 5,000 loads a second, and the links of the other two saturated at 34,000 to 37,000.
- **Partly fixed:** Its clients could not return while they were busy ([bug 1141](bug-1141-clients-gather-on-first-server.md)), and no render is refused any more.
- **Open:** It stays degraded for 10 s, although the move ends its delay and starts that of the others. A shorter time would also shorten the protection against a fault that only load shows.
- **Test:** `OverloadedLeaderTest.followerThatIsPromptAgainTakesClientsFromACongestedMajority`, which is expected to fail.
