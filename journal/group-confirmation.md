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
| Withhold joins until two joined processes, or all three members, have reported | Chosen at first. The join is the one step that both cases pass |

## Cost

A group that lacks a member needs `group resume` if another member restarts as an epoch begins, even if the missing one is excluded. A power loss of all hosts
does that, unless the records are on a second volume. Every disk then has the state of the first case, so no rule can resume in one run and wait in the other.

At first the third member could be any running process, which [lost a write](bugs/old-and-empty-disk-beside-old-metadata.md). It must now have the listed disk, or the one on which the metadata has seen its rebuild.

## A superseded process that still runs

The first rule accepted any two joined processes. A superseded process that has kept running, cut off from the coordinators, is joined too. If its successor and the primary
had committed without the third member, and both failed as the coordinators returned to old disks, the two remaining processes confirmed the old member list, and one was appointed.

Their reports equal those after the loss of a primary together with a reboot of the coordinators. We first called that undecidable, but no promise requires that failover.
One of two harmless runs must wait: that one, or the one in which a member returns without its record while another is down.

| Option | Result |
|---|---|
| A successor without a continuity record joins only after both other members have stored its incarnation | Not built. A reboot beside a dead member would stop the group, which is what the commit set exists to avoid |
| The same, unless one of the two positions is excluded in the other's log; such a pair then confirms nothing | Not built. It needs the committed exclusion in each heartbeat. A follower that reaches no coordinator can also log the readmission of a successor without storing its list, so the primary would have to send lists too. Both followers' failure with one's return would need an operator |
| Coordinators whose records show a rollback require all three members | Not built. A restored or rebooted host has no record, so the loss would remain |
| Always require all three members | Not built. With a dead follower, each epoch would block all joins |
| Two members confirm only if one is the serving primary, and nobody is appointed before the confirmation | Chosen. It changes no message and no record. A prototype passed 749 existing tests of the simulator unchanged |

The argument: let A be the serving primary of term T, and B a joined process of no later term. A successor of B commits in T only if A has stored it, and A's list then
dismisses B. A later term needs two replies, so one is from a successor of A or B, which has no continuity record because its predecessor runs. That suffices only
beside a third log that excludes B. No log does once A has committed a log end without that exclusion.

The prototype compared only the exclusion at the end of A's log. A superseded primary can append a readmission that never commits, so the rule also waits for
the commit. Each of the three conditions has a test that fails without it.

The rule that the granted term of an unverified log voids the stored appointment is gone: the primary's log has that term or a later one.

**Cost.** A group whose primary is down as an epoch begins waits for that primary or for `group resume`. From format level 5, that takes a lost metadata write, or two coordinators that are down or without their
records ([metadata epoch](metadata-epoch.md#witnesses-of-each-write)). Two cloned disks in one group remain a limit.

## Tests

`GroupConfirmationTest`, `OldMetadataWitnessTest`, and eight mutants in `metadata_epoch.toml`.
