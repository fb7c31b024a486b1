# Memory of a restart

After a crash during a bulk load, members exited with `OutOfMemoryError` at every start. The group state is saved after each eighth of the
retained log, 64 MiB on a node with 1 GiB. A restart loaded all later entries, and the first commit decoded them into the tail index in one
step. A row costs 160 bytes there besides its content, several times its size in the log if it is a small field.

| Option | Result |
|---|---|
| Save the state more often | It only lowers the size. Saves also pause during a snapshot, and wait behind flushes |
| Apply the entries at start-up | Wrong: a member does not know which of them are committed |
| Leave them on the disk, and commit in batches while the tail index has space (chosen) | The limits of normal operation hold. A follower's catch-up obeys them too |

A commit can therefore take effect later than it is known. A serving primary never waits, because its writes are in the tail index already.
A follower refuses a fresh read whose read index has not taken effect, instead of queueing it.

With 400 writes and a log cache of 8 KiB, `RestartMemoryTest` saw 83,345 cached bytes before the change. On real nodes with 1 GiB, killed
together after 4,286 saves of 1,000 items, none ran out of memory after it.
