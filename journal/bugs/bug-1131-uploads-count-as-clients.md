# Bug 1131: a few clients' forwarded uploads got other clients' commits shed

- **Found by:** a model, in an overload of four clients with [`experiments/overload`](../../experiments/overload/README.md).
- **Symptom:** The primary refused thousands of the lighter clients' edits, because "8 or more" clients had a backlog for its spool. Only four existed, and one made two thirds of the load.
- **Cause:** The spool counted the owners of its heap. Each upload that a standby forwards has an owner ID of its own, so eight uploads of one client were eight clients.
- **Fix:** Only the owners of requests and locks count, which are clients.
- **Cost:** That shedding had also cleared the queues for locks, which the primary does not shed for fewer than 8 clients. Without it the overload drained in 8 s instead of 2.5. So a client now
  [limits its own reservations](../overload-control.md#few-clients).
- **Test:** `SpoolTest.forwardedUploadsOfOneClientDoNotCountAsManyClients`.
