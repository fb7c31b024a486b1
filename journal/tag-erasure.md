# Erasure of a hash tag

After `DEL`, a repeated permanent request ID still returned the player's email address, and files kept it.

| Question | Options | Choice |
|---|---|---|
| Expiring replies, whose keys do not tell the tag | An index row for every write; a marker for each erased tag | The marker, which only a duplicate reads. Their bytes leave when the IDs expire |
| Which stores to purge | Any with a marker, on opening; those without a proof | A proof row inside the store, which checkpoints carry. An earlier implementation, not in the history, purged after every split |
| Cost of purges | An interval option; a duty cycle | A tenth of the time, so a small cluster is clean within minutes |
| Logs | Discard after an erasure; discard by age | By age, because a shard's former group never sees the erasure. Reused segments are replaced in each period; that cost was not measured |

`ExpiryAndErasureTest` searches every file of a real cluster for the value, at a request ID retention of 60 s. The time in the manual for default settings is derived, not measured.

A missed case: the guards against late plain writes compared keys, so a delayed `SET` recreated an erased key. They now also compare hash tags.
