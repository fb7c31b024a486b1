# The last user of the users file could not be removed

**Found by** an independent model tester of access control.

**Symptom.** After its line was deleted, the user kept writing. Only one log line showed it. Any invalid file had the same effect on any removed user.

**Cause.** A file without users was invalid, and an invalid file changed nothing.

**Fix.** A file without users is valid, except at the start of a router without a client password. An invalid file still removes each user that no line names, and the router reports the error in its
heartbeats, so `status` lists it. Removing every user of an invalid file was rejected: one typing mistake would lock out the game.

**Cost.** A file that stays empty for a quarter of a second while it is written removes its users, so the manual says to rename it into place. One optional heartbeat field.

**Tests.** `UsersFileTest.removesTheLastUser` and `invalidFileStillRemovesAUserAndIsAProblem`; `RouterRegistryTest.listsTheProblemOfARouterUntilItEnds`.
