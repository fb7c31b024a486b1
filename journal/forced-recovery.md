# A forced recovery that keeps everything that still exists

## Problem

`group recover` appointed the running member with the longest log, and that member decided the rest from its own disk and the
shard map. Scripted cases on the first release showed what that misses:

| Case | Result |
|---|---|
| Two blank members run, and the intact one is stopped | The command succeeded, with every shard empty |
| The survivor has a move's checkpoint, but not `MoveInBegin` | The shard was served empty |
| The target is recovered before `Activate`, and the source is intact | Counter 1, expected 2 |
| The source is recovered, and the target has imported more than the survivor has | Counter 1, expected 2 |
| The survivor missed a term | `REQUIREVERSION` passed on another value, and tokens of kept writes were refused |
| `WATCH` of gold 1000, recovery to 100, `DECRBY 900` | Gold -800 |
| A recovered group outside a move gets its `ImportStatus` | It answered with a `HandoffNotice` |

Reading found two more. If the target had activated and the coordinator had not heard of it, the recovered source kept the shard
too. And the skipped range came from the term and the clock, so a recovery from an old disk could land below an earlier one.

All but the last three have one cause: the facts are spread over the cluster, and one node decided.

## Copies in other groups

| Option | Why not |
|---|---|
| Let the move continue after the recovery | Each pair of phases needs its own rule: restart a copy from a source that has handed off, skip a range at activation, survive a source that deletes its copy on a notice from the lost history. The first release had two such rules, and both had holes. |
| Refuse, and name the node that has the copy | Leaves the operator without a way to use it |
| **Copy the best store to the future primary before it is appointed** | Chosen |

Sequences belong to the shard and are never reused, so the best copy is the one with the highest sequence, whichever group holds
it. The copy lengthens the outage, but the group cannot commit until a blank follower has copied every shard anyway.

The coordinator repeats a survey and takes the one step that its plan needs. It stores no progress, so a failover of any process
only repeats work. The operator's consent is checked against every plan, not once: a survivor that stops after the command was
accepted would otherwise leave the two blank members to be appointed.

## Moves

A recovery ends every move of its group. The lost entries may have decided the move, so the other group's log decides instead. A
source is asked to abort; if it has handed off, the recovered target copies its store. A target is asked to abort, after its copy
has been fetched; if it has activated, it is the owner. Once its abort has committed, no delayed notice can activate it.

So a committed handoff can be taken back, and routers may know its generation. Every kept shard therefore advances two
generations. The move protocol no longer knows about lost ranges, which also closes the case of a target whose replicas differ.

Completing the move instead was rejected: the target would need the survivor's later writes, and it may already have aborted.

If both groups need recovery, each waits until the operator has started the other's. The first plan gives the shard to the group
with the higher sequence, and stores that in the map before it appoints.

## A survivor that missed a term

Its log may end in entries that the next term replaced. Its commit index does not tell where they begin, least of all after a restart.

| Option | Why not |
|---|---|
| Keep them and refuse their tokens (first release) | Refuses most kept tokens, and reuses key versions |
| Drop everything after the known commit | Drops acknowledged writes |
| Put the term into tokens and versions | A cost on every request |
| **Store each appointee's log end with its appointment** | Chosen. It shares the write of the appointed term |

The stored ends form a chain that gives the last common index exactly. Forced appointments are left out of the chain: one that
chose a weaker disk must not truncate a better one that returns.

If the chain is lost with the coordinators' disks, the tail is kept and its tokens are refused, as before. Its key versions are
then shown shifted to the end of the skipped range, which no history has reached.

## What is not kept

A source that has logged the end of its move deletes its store as soon as it applies that entry. Such a store is used if it is
still there, but without the writes that are only in the log before that entry. The simulator's check allows for that.

## A member that returns with more

It used to quarantine its files as damaged, even if it was merely behind and needed a snapshot. It now compares its log end with
the one that the recovery kept. If it has more, it exits and touches nothing. A quarantine would restore three members sooner, but
the only copy of acknowledged writes would then sit in a directory that operators are used to deleting.

## Wrong guesses

- A handoff seemed able to precede the import of the newest checkpoint. The test for it passes on the first release: the source
  hands off only after it has timed a write through the target, and that write follows every checkpoint.
- The first fix failed only a `WATCH` whose own sequence was lost. Two of the first 200 random runs had a `WATCH` at a kept sequence,
  followed by a read of a write that was then lost. A recovery now fails every earlier `WATCH` of its shards.
- Only the two groups of an unfinished move seemed to matter. In 900 random runs, five lost writes because two groups were down, and the
  first recovery deleted or ignored an old copy that the second one needed. A recovery now waits for the owner of every shard that it
  has a copy of. The first form of that rule gave a shard to the group that would have to fetch it from the one being recovered, and
  10 of 1,200 runs lost writes.
- A plan without any memory settled for a worse copy while the holder of a better one was unreachable (1 of 4,800 runs). The coordinator
  now waits for a copy that it has seen. It does not store that, so its failover at the same moment can still lose the better copy.
- The first plan ended the recovery when the primary had logged it. Two members that never saw that entry could then be appointed
  at the old generations. It now ends when a follower has the entry too.
