# The log depended on atomic block writes and on O_DIRECT

## How it showed

A model that audited the manual and the journal listed it as an admitted loss.
It was reproduced with damaged log images and a modelled page cache, not on a real device.

## Cause

An append rewrites the last partial block, so a device that damages a block during a power loss destroys synced records. Without `O_DIRECT`, a
failed writeback leaves clean pages that the disk lacks, and the next start counted their entries.

## Fix

Each batch also writes its last partial block to one of two alternating slots of `last-blocks`, and recovery restores a damaged block from
there. With `O_DIRECT`, the segment's sync flushes the device for both files. Without it, the slots get their own sync, and recovery rewrites the last segment.

| Option, not built | Why not |
|---|---|
| Start each batch on a new block | The previous release would read the gaps as corruption, and a log of small batches would take ten times the space that its limits count |
| Pad with truncation records that change nothing | Up to five blocks for each batch, and no segment would have a summary |
| Keep the copy after the batch | The next batch overwrites both at once |

A device that ignores `fsync` cannot be fixed: nothing tells it from a correct one until the power fails.

## Cost

A second write for each batch. Three alternating runs of 3,000 appends of 20 × 400 bytes, on ext4 at a load average of 50 on 32 cores:

| Append | p50, µs | p99, µs |
|---|---|---|
| Before | 242–276 | 1,355–2,047 |
| After | 358–448 | 2,307–4,472 |

## Test

`DeviceFaultTest`. Two tests of damage detection now delete `last-blocks` first, because it would repair their damage.
