# Formats that can change

## Problem

Format 1 identified a record by the hash of its class name, an enum constant by its ordinal and a component by its position.
Renaming `Activate` changed the log, and no test failed. Any new field stopped old and new processes from working together, even a
field that `status` only displays, because `MoveProgress` was part of three log entries, the group state and the metadata.

## The codec

| Option | Verdict |
|---|---|
| Classes generated from `.proto` files | Not built. Each message would have two definitions and a conversion, and the state machines switch over sealed records |
| The Protocol Buffers wire format with length-prefixed nested messages | Not built. It needs a sizing pass or patching, and `LargeMessage` hands out segments of its buffer while it encodes |
| The same with group tags (`message_encoding = DELIMITED`) | Chosen. One pass; `protoc` 36.2 accepts the derived schema |

protobuf-java's streams cost an object and a buffer for each message, so six messages have direct codecs. They read fields in
tag order, and hand anything else to the general codec, which keeps unknown-field handling in one place. Tags double the number
of buffer accesses, so `DirectFields` reads or writes a key and its varint as one word.

`MessageCodecBenchmark` with `-Xint`, which disables escape analysis, gives these bytes for one encoding and decoding. `Ack` and
`DataRequest` also gained fields between the two formats.

| Message | Frame, format 1 | Frame, format 2 | Allocated, format 1 | Allocated, format 2 |
|---|---|---|---|---|
| `DataRequest` | 69 | 74 | 216 | 208 |
| `DataReply` | 45 | 51 | 136 | 120 |
| `Append` of 8 entries | 1,649 | 1,682 | 2,256 | 2,088 |
| `Ack` | 13 | 24 | 112 | 88 |
| `ReadIndexRequest` | 13 | 14 | 136 | 40 |
| `ReadIndexReply` | 18 | 22 | 192 | 48 |

The program also prints CPU time, and compiles against both formats. That comparison needs a quiet machine, and has not been made.

## Move measurements

Groups now store only `MoveState`. The primary that ends a move reports its measurements from memory, so they are lost if it
fails before its next report. The coordinator's history keeps the byte counts and freeze times in a record of its own, because
`move list` showed them after an election in 0.1.0. The rates of an ended move read 0 after an election.

## The migration

The first plan rewrote the log. A node retains up to 2 GiB of it, or 32 GiB during a move, so that needs as much free space, and a
protocol to swap directories after a crash. Only control entries changed, and their first byte was free to name the format. They
are therefore converted when they are decoded, and the members' logs stay identical byte for byte. The price is that the
converter can be removed only by a release that first discards every older entry.

Frozen copies of the old records would have carried the dropped measurements into format 2 as unknown fields, and reserved their
tags. A declarative byte converter drops them, and is also the description of format 1. Its test data was encoded by the old code.

One group with 150,000 players, 263 MiB of log and 58 MiB of stores on each node was killed under 0.1.0. Copies of it were then
started alternately, on a host whose 32 cores had a load of 21 to 29:

| Started with | `cluster up`, until every shard takes writes | Growth of a data directory |
|---|---|---|
| 0.1.0 | 7.1, 7.3, 7.3 s | 96 KiB |
| Format 2 | 8.5, 8.0, 8.6 s | 100 KiB |

Started again on the converted directories, the storage nodes of 0.1.0 exited and left every file outside `trash/` unchanged. Its
coordinators exited as each was elected, until no quorum was left. The new release then served from the same directories. One hazard
was found by reading: 0.1.0 deletes all but the newest `quarantine-NNNNNN` before it reads any version, so new quarantines have
other names.

## Format levels

The design checked only storage nodes and coordinators. An old router would have gone on skipping fields that change decisions, so
`cluster upgrade` also checks the subscribed routers, and one that connects later stops. A coordinator that is not elected reads no
metadata, so a rolled-back one looked ready until its election; each now watches the level's node.

A switch for a test-only level would have put test records into the product, and its "old" release would still have known the new
tags. `RollingUpgradeTest` instead compiles a second release from edited sources. Its first run showed that a refused data
directory was reported with a stack trace.

## Fixtures

Two guesses failed. Delaying only the target's commits did not hold a move in catch-up, because an idle shard's drain time is 0; the
load must start first. Polling with `move status` missed the 900 ms of `switching`, because the command took 1.5 s to start on a
loaded host; the script polls the status page.
