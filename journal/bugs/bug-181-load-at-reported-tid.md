# Bug 181: a server refused a load at the TID that its status had just reported

- **Found by** one failure of `DiskFaultTest.copiesStateOnceAlthoughThePrimaryChanges` on a busy host. The command line's conflict report sends the same two requests.
- **Cause.** Apply publishes the state, and then the change tail. `status` reads the first, and `ControlSession` limited a load's snapshot by the second.
- **Fix.** It uses the state's TID, all of whose versions are in the store. Clients learn their snapshots from the tail, and were not affected.
- **Cost.** None.
- **Test.** `ControlLoadTest`.
