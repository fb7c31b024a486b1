# A rebuild started again while a peer stayed damaged

**Found by** a model's review of rebuilds.md.

**Symptom.** A member got a new snapshot after each one that it had installed.

**Cause.** Beside a damaged peer, a snapshot copies stores before it takes any entry. The primary meanwhile discarded the log at its limit for a lagging member.

**Fix.** For such a rebuild, both peers keep the log up to half of their log space, until the member has caught up or is silent. Installing the state first was rejected,
because the model check in rebuilds.md shows that the old stores can be a second copy.

**Cost.** More log on the peers during that rebuild. A copy that outlasts even that log still starts again.

**Test.** `RepeatedRebuildTest`.
