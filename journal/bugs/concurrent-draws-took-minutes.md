# Twelve large draws of `HRANDFIELD` took over two minutes

**Found by** CI. No release has this bug.

**Symptom.** In `CommandLimitsConcurrentCollectorTest`, one of twelve connections got no reply for two minutes, and the failure did not name its case. Timing each case on
a host with five runnable threads for each core showed no hang. The twelve draws of 900,000 fields took 71 s, and the next slowest case 38 s.

**Cause.** Since [each draw gets its own sample](random-sample-repeated.md), the twelve run one after another: a router's share for one group admits one reply of 11 MB. Three kinds of waste multiplied that.

1. The router resent each draw to the other members after 600 ms, so all three ran it, and the next draw waited for those executions.
2. A draw retained two objects for each field. In a heap of 384 MiB, the collector took nearly as much CPU time as the reads.
3. A node registered only the first of several equal draws as an original, so the resends of the others started again instead of joining theirs.

**Fix.** A responsive member gets 4.8 s for a read of at least 4 MiB, if twice that remains of its timeout. A draw packs its fields into chunks, and shuffles their indexes; a seed
gives the same sample as before. The hash by which a node finds the original of a draw includes the read ID.

| Twelve draws of 900,000 fields | Last reply | CPU time of all processes |
|---|---|---|
| Six shared cores, before | 71 s | 218 s |
| Six shared cores, with the first two fixes, two runs | 37 and 40 s | 59 and 68 s |
| Two shared cores, before | 119 s | 220 s |
| Two shared cores, with all fixes | 34 s | 53 s |

The host's other load varied between these runs.

**Cost.** If one member answers probes but reads slowly, a large read reaches the next after 4.8 s instead of 0.6 s. The draws still run one after another, and most of their
remaining time is the decoding of pages, as for any listing.

**Tests.** `LongReadResendTest`, `RandomFieldsTest.largeSampleRetainsNoObjectForEachField` and `RandomSampleTest.resendsOfConcurrentDrawsWaitForTheirOwnOriginals`.
