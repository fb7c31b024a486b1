# A lookup by a library of 0.3.0 hid a trade's lost part

**Found by** an independent model tester of the tokens' summary.

**Symptom.** After `GETREPLY` at level 5, a session that already had an entry for a participant's shard read the value from before the trade, which a forced recovery had lost there. All three libraries showed it.

**Cause.** The library keeps its earlier entry, and the router does not refuse the lookup.

**Fix.** Only `BADTOKEN` lowers an entry of that library, so the lookup is the last call that can be refused. A client without `ENTRIES` now gets a stored reply only once every participant has accepted its vote.
The router asks even if it knows of no recovery, since it [may have missed one](stale-router-hides-lost-part.md), and until the call's deadline. A lost part gives the lookup `BADTOKEN`.
A retry gets `TIMEOUT` instead, because the library would report `BADTOKEN` as "not applied".

**Cost.** For such a client, a trade's stored reply takes two more round trips, and is unavailable while a participant is. It never gets the reply of a trade that has lost a part.

**Test.** The tests `lookupOfATrade...` of `EarlierClientTest`.
