# No process joins a group before its members have confirmed the metadata

## Problem

[One old disk beside old coordinator disks](bugs/router-detects-old-metadata.md) lost a write in two ways. In both, a later term had committed on that disk and on a member that is down.

- The coordinator trusted its stored appointment, and appointed the member that had missed the later term.
- It granted the old disk its stored term. A deposed primary then verified that disk and committed again, without any appointment.

## Options

| Option | Result |
|---|---|
| Void the appointment when a coordinator's continuity record shows a rollback | Not built. A restored host has no record, and the second case needs no appointment |
| Let a member that continues its record confirm the metadata | Not built. The original of a clone continues its record too (`originalOfACloneDoesNotConfirmTheGroup`) |
| Grant each join in a new term, and restrict only appointments | Not built. It ends a working term, and in the next epoch a joined process would prove nothing |
| Withhold joins until two joined processes, or all three members, have reported | Chosen. The join is the one step that both cases pass |

## Cost

A group that lacks a member needs `group resume` if another member restarts as an epoch begins, even if the missing one is excluded. A power loss of all hosts
does that, unless the records are on a second volume. Every disk then has the state of the first case, so no rule can resume in one run and wait in the other.

The third member may be blank. Requiring three listed disks would also detect one old and one empty disk beside old metadata, but would need an operator after every
power loss during a rebuild. That case is left to the routers' reports, and belongs to the limit for two old disks.

## What remains

A superseded process that has kept running, cut off from the coordinators, still counts as joined. If its successor and the primary have committed without the third member,
and both fail as the coordinators return to old disks, the two remaining processes confirm the old member list. Their reports equal those after the loss of a
primary together with a reboot of the coordinators, which must fail over. That takes two running processes for one member. `supersededProcessThatStillRunsDoesNotConfirmTheGroup` is expected to fail.

An independent review refuted that argument, so the case is a known issue:

- No promise requires that failover. Waiting would cost only time.
- A successor without a continuity record could count in commits only after the third member has stored its incarnation. The losing run could then
  not commit, and writes would wait only while two members are faulty. This is the next design to try.
- Coordinators whose records show the rollback could require all three members.

## Tests

`GroupConfirmationTest`, `OldMetadataWitnessTest`, and four mutants in `metadata_epoch.toml`.
