# Node and Python clients

A game service in Node needed its own wrapper for tokens and retries, and on a shared ordered connection one unavailable group delayed all others.

## Decisions

| Subject | Chosen | Alternative, not built |
|---|---|---|
| Protocol | `CALL`, with a port of the Java client's `Call` and `SessionEntries` | `SESSION` needs no token code, but its replies are ordered |
| API | Java's command values and one `executeCommand` | A method for each command would be written three times in Python: asyncio, blocking and transaction |
| Node's parser | The RESP3 decoder of `@redis/client`. It is an internal module of a 13 MB package, so the version is pinned. | A parser of our own |
| Blocking Python | The asyncio client on an I/O thread | Socket I/O on the calling thread, which needs a second dispatcher |
| Keeping the ports equal | `clients/testdata`: scripted exchanges that Node and Python both run, and vectors from the router's classes | Separate tests |

That decoder rounds integers above 2^53 in pushes. A fragment with such a sequence invalidates the session's entries, which costs fresh reads.

The first Node draft gave the extra slot of an odd range to the upper child; the router gives it to the lower one. No cluster whose shard count is a power of two
would show that, so the vectors use 3 and 5 shards, and the first and last slot of each.

## Throughput

The workload is [below](#speed-of-the-first-version). The host's load average was above 120 on 32 cores. Commands/s, in the order of the runs:

| Client | Just after the cluster's start | A minute later; the first is the client's warm-up |
|---|---|---|
| Node | 2,341; 8,915; 11,707; 24,621 | 31,542; 39,195; 45,922; 15,009 |
| ioredis | 2,438; 4,495; 8,667; 17,004 | 28,458; 28,663; 13,876; 20,184 |
| ioredis, automatic pipelining | 1,872; 8,910; 14,074; 22,964 | 32,841; 35,013; 25,850; 26,748 |

The noise exceeds the differences, so "at least as fast as ioredis" is not established, and the Node client uses 10 to 40% more CPU for each command.
With one thread, the blocking client misses that target against redis-py by 3 to 17%, probably for its two thread switches in each call.

## One group down

One session read from the healthy group in a closed loop for 3 s, while 20 wrote to the other. Then all three members of that group got `SIGSTOP`. One run each:

| Client | Before, p50 and p99 | During the outage |
|---|---|---|
| Node | 0.11 and 2.4 ms | 0.10 and 1.1 ms |
| asyncio | 0.13 and 1.3 ms | 0.15 and 1.4 ms |

A paused router delayed Node's calls by at most 2.1 s, the router timeout, and failed none.

## Speed of the first version

Each player repeats one `HSET` and four checked `HGET`s. These are the ranges of three alternating runs of 2 s. The client and a cluster of two groups shared
four cores of an overloaded virtual machine, so the rates are rough.

| Client | Players | Commands/s | Client CPU, µs each | Compared with | Commands/s | Client CPU, µs each |
|---|---|---|---|---|---|---|
| Node | 256 | 15,000 to 45,900 | 15 to 17 | ioredis 6.2, automatic pipelining | 25,900 to 35,000 | 12 to 14 |
| asyncio | 64 | 16,300 to 18,700 | 19 to 25 | redis-py 7.4, asyncio | 5,800 to 7,800 | 80 to 86 |
| Blocking | 16 | 3,300 to 5,300 | 109 to 156 | redis-py 7.4 | 2,600 to 3,600 | 151 to 213 |
| Blocking | 1 | 685 to 725 | 262 to 304 | redis-py 7.4 | 741 to 860 | 146 to 167 |

Run `node bench/throughput.js HOST:PORT` in `clients/node` after a build, or `python3 -m bench.throughput HOST:PORT` in `clients/python`.
