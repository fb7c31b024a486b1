# Identities of processes, disks and groups

## Problem

A member was its node ID and address. With host names, an empty process could take over a paused follower's name. When the paused one
resumed, it still called itself verified and answered the next fence, so the failover lost a write that only its successor had acknowledged.
A group was only its number, so after a rebuild of the coordinators one retired node with a higher list version expelled a live group,
and the refusal told the operator to empty the only copies.

## Options

| Option | Result |
|---|---|
| Start a new term whenever an empty disk joins, as 0.1.0 did for a new address | Not enough. The former process follows the new term too, and a cloned disk is not empty |
| List only disk IDs | A clone has the same ID, so two processes vote in one position |
| List the incarnation and the last verified disk of each position | Chosen. A restart costs one metadata write and one state file write on each member, and requests cost nothing |

## What the rules alone did not settle

- **Old metadata reissues list versions.** With one version for the whole list, a coordinator restored to an older state would call a
  running member superseded by its own predecessor. Each position therefore has the version that last changed it. A member adopts only a
  list that undoes no position, and the coordinator merges lists by position.
- **A grant can overtake a join request.** A process that has asked again, after another one took its position, could accept its first
  grant late, become verified, and then be listed again by the second request. It now ignores a grant from before its last request.
- **A rebuild is not one step.** Between a member's report and the rebuilt list, a list of the lost coordinators can still arrive. Members
  first confirm a lower bound on list versions, and the rebuilt list takes that bound, the next multiple of 2^32. The rule that ignores
  older lists then also ignores every lost one.
- **A retired group can report first**, and its list can name a node that has joined another group since. A group that stores no shards is
  rebuilt only when every shard has an owner, and gives way until then.
- **Refusing a reused number keeps the data but does not serve it.** Refusing `group add` while a shard has no owner would block it for
  good after a real loss, so it skips 1,000 numbers instead.
- **The committed state does not tell what a directory holds.** After a restart it is only as new as the last state file, and may have no
  shards at all. The advice to empty a directory uses the stores on the disk.

## What failed

- A superseded process held its node ID at the rebuilding coordinators, so the listed disk could never report. A scripted test found it.
- A blank follower counts for no commit, and the primary submitted a batch only after the previous one had committed. With the other
  follower down, the blank one never reached the log end. A new session now submits the log.
- With every metadata rollback of the simulator replaced by a total loss, 3 of 1,000 seeds stayed in the rebuild, and none broke a safety
  check. The traces point to one cause: a process was listed and stopped before it stored that list. Its disk cannot show that this
  incarnation did nothing, so such a group needs a forced recovery. The total loss is therefore scripted, not a random fault.
