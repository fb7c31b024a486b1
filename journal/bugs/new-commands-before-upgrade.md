# New commands before `cluster upgrade` gave wrong answers to their retries

**Found by** an independent model tester of upgrades.

**Symptom.** At format level 3, a purchase with `REQUIRELEN` ran. Its retry reached a primary of release 0.2.0, and got the error that means "had no effect". Conversely, a grant with `SET ... EX`
was refused, and its permanent request ID kept returning that refusal after the upgrade.

**Cause.** Only deadlines and `ERASETAG` checked the level, during their execution, so their refusal was a stored reply. The other new commands ran, although a member that cannot parse them could become the primary.

**Fix.** `CommandLevels` lists what release 0.2.0 parses. Below level 4, every other write is refused after the lookup of its request ID, and without a record. Refusing before the lookup would refuse the retries of
writes that release 0.3.0 has run. The router treats the refusal as it does that of an old node: it becomes `TIMEOUT` if another send may still run, and a batch is sent again as single commands.

**Cost.** `MSET`, `GETDEL` and the other writes of release 0.3.0 no longer run at level 3. Refusals that release 0.3.0 has stored stay.

**Test.** `CommandLevelsTest`.
