# Bug 740: a clean reboot beside a full or copying voter stopped the cluster

- **Found by:** a model's independent test of release 0.4, with server processes.
- **Symptom:** One of three voters had a full disk, or copied the store. A second was shut down cleanly and rebooted. The two healthy voters served nothing until
  the third could write again. With the third voter dead, they served.
- **Cause:** The stopping voter counted every holder of its token as available, and so made no [deposit](../reboots-beside-dead-voter.md#deposits). Holding a token needs only memory.
  Its barrier then needed the third voter's acknowledgment, while that voter's heartbeats kept the primary in its role.
- **Fix:** The reply to a stop notice says whether the sender is stalled: it awaits a copy, withholds acknowledgments for its state machine, lacks an entry that
  was committed an election timeout ago, or has less than the minimum of free space. A stalled voter neither counts as available nor becomes the holder.
- **Exception:** If too few others can write, stalled holders count as before. Otherwise a holder that is only low on space would prevent the deposit beside a dead voter,
  and a cluster whose disks are all low would make each restart depend on one holder.
- **Rejected:** Letting the stopping server judge by acknowledgments, which only a primary sees. Depositing at every shutdown, after which a restart without a reboot
  would depend on its holder.
- **Safety:** `models/rejoin.pml` lets any verified server deposit with any verified peer at any time, so it already covers this choice.
- **Cost:** One byte in the reply. Release 0.4 omits and ignores it.
- **Remains:** A voter that stalls only after the shutdown has the effect of one that dies then.
- **Tests:** `HealthyMajorityTest`, and `MarkerDepositTest.voterRebootsBesideAVoterWhoseDiskFillsMeanwhile`.
