# Bug 1271: the simulation counted a correct refusal as a violation

- **Found by:** a model's runs of seeds at 3051bf21: seed 13611, one of 4,887.
- **Symptom:** "The commit needs 134.2KiB of memory; the limit is 128KiB".
- **Cause:** The test. That run has the smallest heap, 256 KiB, and the commit wrote 117 keys of three run maps with nodes of 256 bytes. Its charge was 69 KiB for the request, 17 KiB for the runs and 49 KiB for 389
  changed objects. That is the documented formula, and the server refused the commit as documented.
- **Fix:** The simulation accepts this refusal only for that limit and a need of 128 to 149 KiB. It still checks that the commit is not saved. The workload and the heaps are unchanged.
- **Cost:** None; the product is unchanged.
