# Watchdog of a storage node

## Problem

One flipped bit made RocksDB spin in a checkpoint. The maintenance lane never ran again, so the log grew without a limit on a member that
looked healthy, and the next start never ended. That manifest is now verified first, but any other hang would do the same.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where? | The state machine; a thread | A thread. The event loop and the start-up can hang too, and only a thread can read another's CPU time. The simulator therefore does not cover it |
| What is a hang? | A task's duration; a lack of progress | A task is charged for blocked seconds and for CPU seconds, up to 60. A second counts a tenth if the thread ran a little or compactions progressed, and not at all if the watchdog itself woke late. Counting nothing beside compactions would never find a hang on a loaded node |
| What then? | Abandon the thread; exit | Exit. A native call cannot be cancelled, and its store could never be closed |
| When is a hang damage? | At once; when repeated; never | When opening or reading one store hangs in two processes within a day, and no other store's read hangs. Flushes and checkpoints never count: they wait for shared threads, and a move asks all three members in turn, which would quarantine every copy |

The cost is two unshared writes for each worker task, and a map update for each read that misses the caches.
