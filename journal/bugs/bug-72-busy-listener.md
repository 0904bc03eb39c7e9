# Bug 72: a busy listener stopped other virtual threads

- **Found by** an independent model-written test of the client.
- **Symptom.** With one processor, a computing listener delayed other listeners and every transaction on a virtual thread.
- **Cause.** It ran on a virtual thread, which is never preempted.
- **Fix.** Each listener has a daemon platform thread. `addListener` throws `UnavailableException` if that cannot start.
- **Cost.** One platform thread per listener.
- **Test.** `CallbacksTest.listenerOccupiesNoCarrierOfVirtualThreads`.
