# The JVM could use a wrong file descriptor

**Found by** CI, once, on a host without spare CPU. Release 0.3.0 has the same JVM options.

**Symptom.** In `PeakMemoryTest`, a primary stopped because closing the log's `last-blocks` file failed with `Bad file descriptor`. Its group failed over.

**Wrong guess.** A double close elsewhere in the process. Under the same load, `strace` saw no failed `close` in three nodes for 100 s.

**Cause.** A defect of Temurin 25.0.3 with ZGC. The JDK's native code reads each descriptor with `GetIntField`, whose fast path can return what has replaced a relocated object. A probe showed that without the product:
24 threads each passed a new object to a native method, which slept for 0.5 to 12 ms and then read its field, while two threads filled arrays in a heap of 96 MiB.

| Options | Wrong values in 12 s |
|---|---|
| ZGC | 112 of 66,900 |
| ZGC and compact headers | 152 of 67,413 |
| The same with `-XX:-UseFastJNIAccessors` | 0 of 67,599 |
| G1; Shenandoah | 0 of 64,797; 0 of 63,799 |

The wrong values included 1 and the arrays' content. The sleep stands for a preemption: 70 million calls of `FileChannel.size` without it had no failure. That this defect caused the failure in CI is inferred; that test
collects garbage constantly, and the host preempted its threads. A wrong value that is an open descriptor would send a read or a write to another file.

**Fix.** Every JVM that the launcher starts has `-XX:-UseFastJNIAccessors`.

**Cost.** Each such read enters the VM, once or twice for a system call. [The benchmark](../../docs/performance.md#the-cost-of-the-fixes-in-040) does not resolve that.

**Test.** `ClusterSizingTest.selectsLowPauseCollectorForFewGroupsOnLargeMachine` requires the option. The probe is not a test, because it needs a race.
