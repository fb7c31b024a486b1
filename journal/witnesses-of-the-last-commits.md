# Two old disks lost the last writes, although other processes knew of them

**Found by** a model's review of `blank-member-votes.md`, which called the case undetectable.

**Symptom.** The primary and a follower returned on disks without writes above the commit floor, and the group resumed without a report.

**Cause.** Only the primary's heartbeats raised the floor. Other evidence was ignored or destroyed.

| Who knows of the write | Before | Fix |
|---|---|---|
| The follower, before its rollback | Ignored, however long the primary was cut off from the coordinators | Its heartbeats raise the floor |
| The router that passed the reply on | Ignored | Replies carry the commit index. The router reports the last one when its connection to the primary ends. |
| The third member, which both old logs still exclude | Its longer log lost against them | An unverified appointee waits briefly for its reply, and yields to a longer log |
| The same, after the group has resumed | A snapshot overwrote it, or it was told to empty its directory | It saves its readmission at once, and follows no snapshot that replaces a committed entry. The coordinator refuses it, names the loss in the status and advises an archive. |

A router reports only within the coordinator election in which it saw the commit. It would otherwise stop every group after a restore.

**Remainder.** The group still resumes if none of these reaches the coordinator before the appointment: for instance, if the router fails together with
both members, within one heartbeat interval of the write. Every remaining process then has exactly the state of a power loss just before the write,
which must need no operator. The write's token is refused afterwards, because such a restart skips sequences.

**Cost.** A few bytes in each reply of a primary; `RoutingHints` and `PrimaryAlert` have a new, skippable field. Routers of the previous release decode
those replies with the general codec. An appointment after two restarts can wait 0.5 s longer.

**Test.** `TwoOldDisksTest`, `UndetectedOldDisksTest`, and the mutants in `old_disks.toml`.
