# Outliers alone lowered a copy's rate

**Found by** an independent model review of changed tests: the test of the rate had come to tolerate 4 of 20 seeds.

**Symptom.** Without any slowdown, the limit fell from 150 to below 100 MB/s within a second in 15 of 300 simulations.

**Cause.** The baseline is a 90th percentile, so some intervals exceed it without a copy too. Each cost 15%.

**Fix.** A slow interval counts only soon after another. The test has its former seed and bound again. 3 of the 300 simulations still fall to 92 MB/s, because their outliers are
close together, and so cannot be told from a slowdown.

**Cost.** The first reaction to a slowdown comes 100 ms later.

**Tests.** `MoveCopyRateTest` and `SlowCommitDetectorTest.countsASlowIntervalOnlySoonAfterAnother`.
