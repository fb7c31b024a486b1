# One undeletable file kept others in the trash

An independent model tester of storage found it on real processes. After a bit flipped in one file's inode, 95 MiB of deleted stores stayed in
`trash/`. Each pass ended at its first error, in the same order.

A pass now continues after an error, and reports it at its end. It costs nothing. `BackgroundWorkTest.undeletableFileKeepsNoOtherInTheTrash` shows it.
