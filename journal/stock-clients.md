# Stock clients

## Problem

Clients with default settings got wrong results without an error. With a router killed under load, ioredis made 6,853
`HINCRBY` calls and 6,860 were stored. A live router provoked resends too: by a leading `TRYAGAIN`, and by no longer reading a
36 MB pipeline of redis-py. Pipelines were ordered for each key only, so a pipelined `WATCH` lost updates. Of 100 writes before a
close, one ran in `PipelineTest`. A write that waited in a paused router overwrote a newer one. node-redis scanned 953 of 1,000 keys.

## Order

Commands are ordered by slot, not by the text of their tag. The slot is already computed, and it also covers a `SCAN` of one tag
and a transaction over two tags. Unrelated commands share a slot once in 16,384 pairs, and are then on one shard anyway.

Only `TIMEOUT` used to stop the commands behind a write. `TRYAGAIN` must too, or the unlock runs before the repeated save. The
refusal covers input that is received but not parsed, and ends when new input finds all earlier input handled.

Each connection had a table of read floors: 32 KB with 4,096 shards, or 320 MB for 9,800 connections. One table of 128 KB for
each event loop replaces them. A sparse table for each connection would not have bounded an `MGET` over all shards.

## A leading `TRYAGAIN`

A router cannot see where a client's pipeline ends. It takes input on an idle connection as the start of one.

| Option | Verdict |
|---|---|
| Start no plain write before the first command has succeeded | A second round trip for every pipeline, and one failed group would fail the writes to all others on a shared connection |
| Change the text so that go-redis does not match it | Breaks programs that split at the first space, and depends on one library's comparison |
| Reply `TIMEOUT` if a later plain write may be applied | Chosen. It costs nothing without a fault, but a read can now get `TIMEOUT` |

If no plain write has started, the reply stays `TRYAGAIN` and the unparsed plain writes are refused. A pipeline of reads therefore
keeps its errors, unless more than 256 KiB of it is unparsed. One gap remains: the network delays the rest of a pipeline, exactly
at a command boundary, until the error has been sent.

Three kinds of close also made a client resend: the write timeout, an oversized frame and `SIGTERM`. The first two no longer
close a pipeline with a plain write, and the third waits for an idle moment. Past the pipeline limit, the router counts the
remaining commands and refuses each, which needs no memory. Spooling to disk was rejected because routers have none.

## Stalls

Refusing every plain write after a stall is simplest, but turns each long pause of a busy machine into errors for clients that
are still waiting. So only a closed connection loses its writes. The close is behind the writes in the socket, and possibly behind
megabytes in the client's kernel, so the router reads on until 50 ms bring little input, and decides then.

A node cannot see the client. For 300 ms after its stall it refuses plain writes, and the router resends those whose client is
connected. The first version missed a case: a write behind a read of a paused primary is sent only after the failover, to a node
that never stalled. It is now dropped too.

The threshold of 450 ms follows from an idle node's tick of 300 ms. A shorter stall is not detected, nor is a router's stall
between sending a write and flushing it.

## Backpressure

`valkey-benchmark -c 50 -P 1000` ran against one group of 512 MiB nodes and a router with 8 event loops, on a loaded machine.
These are single runs.

| Window | Values of 3 bytes | 2,000 bytes |
|---|---|---|
| 1,024 commands for each connection (on a test cluster of two groups) | Aborts with an error | Not run |
| Also 4,096 commands and 32 MiB for each event loop | Completes (on the test cluster) | Aborts: writes wait for over 1.5 s |
| Also a window for each connection that follows the latency | Completes; p50 122 ms | Completes; p50 117 ms |

The guess that a fixed window is enough was wrong, because a node sees the sum over all event loops and routers. The adaptive window
belongs to the connection, so a failed group does not shrink that of other clients. With values of 100 KB at a depth of 100, the run still
aborted: the mean latency exceeded a second, and a window cannot go below one write.

Requests below 64 KiB were never refused, and memory was counted once in each iteration of the event loop, so 9,000 queued writes of
60 KB exhausted the heap. Memory is now counted after each read, and at the limit only 4 KiB are exempt. With a heap of 320 MiB,
9,000 incomplete requests held 166 MB, and 9,000 behind a blocked command 141 MB. The buffers of TLS are not counted.

An independent test repeated these cases on real processes, at a load average of 10 to 44 on 32 cores. No process exited, and every
request got a reply.

| Case | Router's heap | Result |
|---|---|---|
| `valkey-cli --pipe`, 800 hashes of 3,000 fields and 300 KB | Not recorded | No error; 9.6 s, and 26.9 s to overwrite them |
| `valkey-benchmark -c 50 -P 1000 -t set,get,hset`, twice | Not recorded | Completes; the slowest request took 39 ms |
| 9,800 connections with one `GET` each, 4,096 shards | 518 MiB | No error; peak RSS 768 MiB |
| 9,000 connections with a `SET` of 60 KB each: whole, incomplete for 1 s, or in `MULTI` | 518 MiB | 4,144 to 4,572 succeed, and nearly all others get `TRYAGAIN`; peak RSS 906 MiB |
| With TLS: whole, or with the last TLS record incomplete for 1 s | 512 MiB | 366 to 2,759 succeed. The others get `TRYAGAIN`, except for 4,655 `TIMEOUT` in the first burst. Peak RSS 1,123 MiB |
| With TLS: in `MULTI`, or incomplete for 1 s | 384 MiB | 504 and 219 succeed; 2,885 `TIMEOUT` in the first burst; peak RSS 1,050 MiB |

With TLS, the RSS thus exceeded `--memory`, which is twice the heap, by 10% and 37%. A container's limit needs that headroom.

## Cursors

A cursor is the top 47 bits of a key's position, which leaves 6 bits below 2^53. Shortening it only in the router would repeat
keys, and never end if two keys share those bits and `COUNT` is 1. So nodes end their pages between short cursors, and the
router widens them for `CALL`. Field cursors always had 32 bits.

## Tested libraries

Debian's go-redis is version 5, so the tests do not run a current one. `PipelineFaultTest` checks the reply that later versions react
to. Spring Data Redis 3.2.12 already read 64-bit cursors, so the test uses 3.2.0.
