# The futures of waiting logins retain their replies

**Found by** a probe of a login burst, whose goodput fell to 70%. **It is not fixed.**

**Cause.** A future that waits for seconds is promoted. It must then refer to its result, which therefore survives every young collection although the application has dropped both.

One run each offered 3.5 times the capacity for 10 s, with players of 300 KB and a heap of 1 GiB:

| Collector | Call | Capacity, logins/s | Goodput in each fifth, % | Allocation stalls | Largest heap after a collection, MiB |
|---|---|---|---|---|---|
| ZGC | Future | 2,232 | 48, 52, 95, 93, 97 | 94 | 1,024 |
| ZGC | `Callback` | 2,354 | 98, 101, 101, 102, 99 | 0 | 534 |
| G1 | Future | 2,790 | 93, 97, 85, 75, 78 | 0 | 541 |
| G1 | `Callback` | 2,157 | 93, 91, 97, 94, 100 | 0 | 41 |

**Why it stays.** The client cannot tell whether the application still has the future, so it cannot clear the result. Serving only new logins would avoid the
retention, but would fail batches that finish today. docs/guide/clients.md recommends a `Callback`.

**A proposed proof that no client with this interface can fix it**. One application keeps its future and calls `join`
later, and another drops it. Their calls are identical, and only a collection of the old generation tells a dropped promoted future from a kept one. So both
futures must refer to their result. A plain `CompletableFuture` of JDK 25, without the client, retains its result in the same test.

Holding the future weakly would let a dropped one die young. But `allOf` and `thenCombine` attach their stage to the future without calling any of its methods:
in a test, such a future was collected while its `allOf` waited, which then could never complete.

A model that had not written this argument tried to refute it, on paper:

| Attempt | Result |
|---|---|
| Clear or compress the result once a stage has consumed it | A later `thenCombine` reads the JDK's own field |
| Hold the future weakly only after an overridden method has attached a stage | The application may also have passed it to `allOf` |
| Hold it weakly, and let `finalize` revive one that has dependents | This would tell the two applications apart. But finalization is deprecated for removal, and with `--finalization=disabled` an `allOf` would never complete. |

**Test.** `ReplyRetentionTest`: the case with a future is expected to fail.
