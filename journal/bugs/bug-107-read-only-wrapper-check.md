# Bug 107: a read-only ZODB storage accepted a wrapper that connections bypass

**Found by** an independent model-written test of the ZODB storage.

**Symptom.** Loads raised `UnpicklingError`, instead of `ZODB.DB` raising `Unsupported`.

**Cause.** The check stores a probe record through the wrappers, so it was skipped for a read-only storage.

**Fix.** A read-only storage accepts the probe, which never reaches the agent.

If a read-only wrapper refuses or drops the probe itself, the check only loads. It serves sample records to the whole stack and to the
connection, and compares the results. The samples are the stored root, and the probe as the wrappers on the load's call stack transform it.

**Limit.** That misses a bypassed wrapper that has left the root unchanged, if it has no working `transform_record_data`.
Loads of its records raised `UnpicklingError`.

No check in `ZODB.DB` can close that. Take two unregistered read-only wrappers: A returns every record unchanged, and B decodes only records with a
certain prefix. A works when bypassed, as it did in 0.2, and must be accepted. The check can load finitely many samples; choose a prefix that none has. Then A and B
answer every call alike. A scan of the database does not help, since the first record with that prefix may be committed after the opening.
So the later load refuses: a read-only connection that calls the storage directly checks that each record starts like a pickle, and raises `Unsupported` with the
same remedy. Behind wrappers that define `new_instance`, the storage cannot know what the connection gets, and checks nothing.

**Cost.** One probe when a read-only database opens, and one match of a pattern in each of its loads.

**Test.** `test_wrappers.py`: `test_read_only_storage_refuses_only_a_bypassed_wrapper`, `TestWrapperThatRefusesTheProbe` and
`test_transformed_root_shows_a_bypassed_read_only_wrapper`.
The load's refusal: `test_bypassed_read_only_wrapper_is_refused_with_an_untransformed_root`.
