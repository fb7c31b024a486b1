# Cold code, and waiting for a core

## Problem

A cluster's first moves are its slowest. In `bench hot-shard --move-count 20` on a new cluster with ten processes on 8 virtual cores, the
compilers used three cores, more than all other server threads together. Storage loops waited longer for a core than they ran. Maxima on
these machines vary by a factor of two between runs, so the table also has the scheduler's own counts of run-queue time.

## Scheduling and compilation

| Variant, two or three runs each | Wait of storage loops; of log threads, µs per operation | Slowest write of a move, p50, ms |
|---|---|---|
| Machine A: default time slices | 104 to 155; 65 to 104 | 14.8, 16.0, 15.3 |
| Slices of 300 µs for loops and log threads (chosen) | 125 to 161; 64 to 88 | 16.1, 14.6, 13.4 |
| And an ahead-of-time cache | 120 to 146; 67 to 89 | 12.3, 14.4 |
| Machine B: short slices | 144 to 153; 73 to 78 | 17.0, 19.1, 19.1 |
| And the optimizing compiler at nice 10 | 128 to 144; 57 to 76 | 19.6, 23.3, 14.6 |
| Or at `SCHED_IDLE` | 108 to 120; 60 to 62 | 21.8, 16.0, 16.3 |
| Or without it | 60 to 69; 43 to 47 | 22.2, 19.2, 19.2 |

- The gain of short slices is within the noise. They stay because they cost nothing, cannot starve a thread and need no spare core.
- The wrong guess was that the compiler's competition sets the slowest write. Removing it halved the wait, and the slowest write stayed.
  `SCHED_IDLE` would also let a starved compiler thread hold a lock or delay a safepoint. Affinity was not built: processes that share a
  host would have to agree on the reserved cores.
- The ahead-of-time caches were recorded on a primary and on a router during that same benchmark, which is the best case. Compilers still
  took 255 to 299 µs per operation against 268 to 332: JDK 25 stores profiles but no code. That did not justify running a training cluster
  on each host.
- Coordinators use only the first compiler. In these runs they took 28 to 35 µs per operation instead of 55 to 68.

## Collectors and trap limits

| Variant | µs per operation at saturation, two alternating runs |
|---|---|
| ZGC, untaken branches compiled (kept) | 17.9, 17.3 |
| ZGC, default trap limits, no accessibility checks in Netty | 16.7, 14.9 |
| The same with Shenandoah and huge pages | 17.4, 16.4 |

Generational Shenandoah took 17.5 µs against ZGC's 15.2 in one pair. Shenandoah's threads took 20 µs per operation at 6,400/s against ZGC's 5
to 11, and its one run on a new cluster had a write of 219 ms.

After 25 s of load, the first move's slowest write was 72, 54, 59 and 33 ms with untaken branches compiled, and 1,855, 46, 874 and 29 ms with
the default limits. The two outliers were on two machines at about the same time, and were not traced.

A repetition after the throttle's fix had no such outlier. The default limits saved 4, 16, 7 and 11% at saturation, but moves were slower, so the
options stay. These are the slowest writes of a cluster's first moves, in ms:

| | Untaken branches compiled | Default limits |
|---|---|---|
| Machine A, ten moves | 37, 40, 75 | 80, 42, 69, 63 |
| Machine B, ten moves | 31, 37, 52 | 39, 38, 65, 47 |
| Machine B, five moves, default limits only in the router | 27, 32, 27, 29 | 20, 27, 39, 39 |

Huge pages together with no accessibility checks in Netty took 19.8 and 18.2 µs against 19.8 and 19.2, which is within the noise.

## Classes generated by the codec

A log of class loading showed 87 generated classes at the start of one source's first catch-up. Servers ran with
`MethodHandle.CUSTOMIZE_THRESHOLD=-1` in order to prevent exactly that, but stack traces showed the JVM customizing the handles of
`ComponentsCodec` regardless, apparently at their first call. The codec now uses reflection with the JVM's native accessors, and left the
list of the most frequent generators. The first move's slowest write, in three alternating runs on each of two machines:

| | Machine A, ms | Machine B, ms |
|---|---|---|
| Before | 54, 18, 39 | 69, 54, 54 |
| After, with a few unrelated commits | 23, 34, 28 | 36, 39, 35 |

## Class archives

The JVM ignores an archive of another JDK build, or of jars with other modification times. The launcher now compares a checksum of both, and
creates the archives in the user's cache if it differs. The training run also scrapes the metrics, and links each lambda instruction instead of
each constant pool entry. Worker threads start with the process. These three changes were not measured separately.
