# The feed refuses its own position after a forced recovery (open)

**Found by** the simulator: seed 7108125 at commit f54b9bf9, one of 10,000.

**Symptom.** A feed that resumed from a position near a forced recovery's losses and gaps failed with "the archive has no write at position". It printed no wrong line.

**Attempts.** The seed still fails with the changes of commit df78b07a to `HistoryReader` and `PointMerger`, which fix another cause of that message. It has not been traced.
