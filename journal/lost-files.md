# Deleted files, and a page cache that lies

## Files that another program deletes

A test deleted, as a cleanup job might, the segments of a running standalone server. Writes and syncs through the open descriptors
succeeded, checkpoints passed the commits, and the next start had none of them. The server logged nothing.
The log, the change log and the identity had the same fault.

| Option | Verdict |
|---|---|
| `fstat` for a link count of 0 in each component | A guard per symptom. Misses renames, replaced directories, files that an export links to, and files that are not open |
| inotify | Needs the same record of the server's own deletions, has per-user limits and overflows, and misses other NFS hosts |
| Each component lists the files that it needs | Every list races with its own creations, and a file replaced before the first check passes |
| A map from path to inode, which the file layer keeps current | Chosen: `FileWatch` |
| Write the file again from the open descriptor | Closed files cannot be saved that way, and a directory that an operator moved or deleted on purpose would come back |

The own changes need no lock with the check. A removal leaves the map before its system call and a creation enters
after it, so a mismatch counts only if the same entry is still there afterwards. Entries are compared by identity,
because a new file may get the inode of a deleted one. The price is a rule: a server deletes and renames these files
only through `Disk`. Breaking it stops the server within a second, so a test that runs that long shows it.

A check each second leaves a window. The store and the change log therefore check before each sync, which keeps
the commits of that window in the log's replay. If it is the log that is lost, the state is whole but its last
commits are only in memory, so the server closes its sessions and takes a checkpoint before it stops.

The first version stopped for every file. For a deleted manifest that was worse than the fault: the next checkpoint
used to write it again, and a stop left a store that cannot be opened. The four small files that are replaced as a
whole are now kept in memory and restored, unless a directory is lost too. The disk marker is also created again.

## Reads after a failed fsync

After a failed write-back Linux marks the pages clean. They stay readable, and later syncs succeed without them. A
server stops at the first failure, but the next process sees the same page cache. A resumed backup compared digests of
those pages, skipped them, and reported a base that did not restore after a reboot. A resumed store copy and the change
log's tail scan did the same. The log was safe, since it reads with `O_DIRECT`, and so was the store, which opens at its manifest.

| Option | Verdict |
|---|---|
| Delete the file when its sync fails | The process may die first, or be killed before it sees the error |
| Write every chunk again | A resumed copy of 1.5 TB would write all of it |
| `POSIX_FADV_DONTNEED`, then read | Only advice, and in the scrubber it would evict the working set and the last good copy |
| Read with `O_DIRECT` | Chosen |

The scrubber uses the same reads: four passes over 8 MiB of cached objects read 34.7 MB from the device, by the
server's `/proc/<pid>/io`. That also gives a standalone server its only repair: a record that is damaged on
the device and intact in the page cache is appended again from there.

## A disk for tests

`Disk` has the few system calls that these protocols need, and `MemoryDisk` keeps only what POSIX promises of them.
An in-memory `java.nio` file system was the alternative, but `FileChannel` and `Files` are far too wide to give a crash
model. The log writer's thread became steps on an executor. A caller that must wait runs the steps itself, so a
simulation with one thread cannot deadlock. The object store and the change log still call the file system themselves.
