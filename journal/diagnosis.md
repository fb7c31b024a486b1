# Finding hot keys, large keys and slow requests

With 1,770 writes/s on one key, release 0.2.0 named the shard, but neither the key nor the client.

## Where to count

| Option | For | Against |
|---|---|---|
| Storage nodes | Each sees all routers | Reads are spread over three members, the client is only a hash there, and new messages would cross the coordinator |
| Routers (chosen) | They know the client's address and name, and see refused requests too | `hot-keys` must ask every router |

Only the second was built. One hook at the completion of a routed request covers plain commands, `SESSION`, `MULTI`, `CALL` and the parts of trades.

- One request in 32 is sampled, at irregular intervals, because a fixed stride would alias with a client that alternates between keys. The intervals are hashes of a
  counter: a draw from the environment's generator would change every seed, and the architecture test forbids a generator of its own.
- A full table of 1,024 tags forgets its less busy half. `HotTagsTest` finds a tag with 1% of the requests among 99,000 distinct ones.
- The slow log keeps no values, because `ERASETAG` could not reach them there.
- `large-keys` is a client of `SCAN` and `MEMORY USAGE`, so it needs no server code and is subject to admission control. It reads the whole shard.

Its cost was not measured by itself. An unsampled, fast request pays one decrement and one comparison.
