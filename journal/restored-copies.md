# Addresses, restored copies and restores in place

## The problem

A connection went to whichever process had the address, and a restored copy of a cluster stores the addresses of the original: in
member lists, routes, move plans in the log, and the routes of shards that moved away. The copy has the same cluster ID, node IDs and
secrets, so a `DEL` through its router deleted a key in the original.

## Options

| Option | Result |
|---|---|
| Name the node and the cluster in the handshake | Built. It fixes reused addresses, but a copy passes both checks. |
| Record the coordinator addresses in each data directory | Built. It makes starting a copy an explicit step. It protects no backup of format 1, which has no record. |
| Erase every stored address at `--adopt-coordinators`, and publish only confirmed ones | Rejected. Move plans are in replicated log entries, and every future record with an address would have to be found too. Withholding stored routes would also make each router fetch most of the map after each election. |
| Compare coordinator addresses in the handshake | Rejected. A copy in another DNS scope has the same coordinator names, and a router may use an alias. |
| Require that both sides have reached one same coordinator process | Built. Each coordinator process announces a random number, which is in no file and therefore in no copy. |

A copy still opens TCP connections to the original until its groups have elected primaries. The original refuses them in the
handshake, before any message, and logs at most one line a second on each port.

The cost is one case of availability. A process that has been cut off from the coordinators since all of them last restarted cannot
connect to a storage node that also restarted since then. Each process remembers 16 incarnations for each coordinator address, so a
restart of the coordinators alone separates nobody.

Since [a restore creates a new cluster ID](restore-as-a-new-cluster.md), a majority of equal coordinator addresses suffices too, which ends that case. Deleting the
comparison would be simpler, but `--adopt-coordinators` must still start a cluster whose coordinators have all moved, and cannot tell it from a copy. Such a copy has other addresses.
A copy in another DNS scope that is started without a restore is no longer separated.

At first a process dialed only the coordinators of its command line, because a retired address may later belong to a copy's coordinator.
[coordinator-replacement.md](coordinator-replacement.md) has the rules under which it now dials learned ones.

## A router that outlives a restore

A restore takes terms and generations back, and a router kept only the newest route. Making the coordinator always win would undo
what a router has just learned from a refusal, on every move. A restore always elects a coordinator, so the coordinator now wins only
over routes that were learned before its election. The map's checksums had covered only version numbers; after a restore the same
term can have another primary, so they now cover the content.

Readiness cannot require a coordinator, because a load balancer would then remove every router during a coordinator outage. A router
without one asks one group for its route twice a second, and is not ready after four silent rounds.

## Host names

The JDK caches an address for 30 s, which is now off. That was not enough: a paused process's kernel acknowledges heartbeats, so TCP
never closes the connection to it. A connection that is silent for about a second after a send now resolves its name again.

## What the simulator found

With duplicate processes, cloned and unmounted disks and reused addresses, 82 of 1,000 seeds failed on the protocol without
incarnations in the member list: 3 with `DurableLog`, and 79 without recovering.

On the new protocol, 4 of 2,000 such seeds failed, none with a loss:

- Both followers of a move's target copied the checkpoint while blank. Their former disks returned without it, so neither could append
  `MoveInBegin`, and the primary could not commit a snapshot. A blank member now reports no checkpoint.
- In two, the only disk of a needed member was refused with the advice to keep it, and nothing said how to continue. The refusal now
  says to start the node on a new directory.
- In one, the simulator restarted a process that it had retired.

A temporary fault also erased the coordinators' metadata amid these faults, in a run of 1,500 seeds. No seed without a forced recovery
broke a safety invariant; 171 ended with a group that waits for all three listed processes or a forced recovery, as designed.
