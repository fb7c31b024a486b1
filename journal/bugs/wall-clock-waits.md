# A clock that stepped back stopped flushes

## How it showed

An independent model tester of clocks found it on real processes.
After a step of 5 minutes during a flush, writes failed within 20 s, and the members exited after 70 s.

## Cause

RocksDB 11.8.1 waits until absolute wall-clock times. These are all such waits in the code that a store uses:

| Wait | Effect of a step back | Now |
|---|---|---|
| Rate limiter | Stops flushes and compactions | Woken |
| Deletion of compacted files | Fills the volume | Bypassed; the files already queued wait |
| Check for space after `ENOSPC` in a compaction, every 5 s | Stops that store's compactions | Bypassed |
| Periodic tasks | Delays compactions that are due by age | Harmless |
| Automatic resumption after an I/O error | None | It is disabled |

## Fix

The node compares the wall clock with the monotonic one at each measurement of its volume. After a step back it raises the rate for one refill,
and makes a request, which grants all waiting ones. `RateLimiter.request` was the obvious call, but its JNI code passes `IO_TOTAL`, an index beyond the
limiter's arrays. The request comes from reopening a tiny instance in memory instead. Compactions delete their own inputs until the deletion
thread has caught up. Unless space is low, they also run without the space limit, because that is what a pending `ENOSPC` turns into a stop.

## Cost

Deletions are not paced, and compactions not limited above the margin, for up to the length of the step.

## Test

`BackgroundWorkTest`: the three clock cases
