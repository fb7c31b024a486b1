# Replacing a coordinator, and surviving its disk

## Problem

Every process knew the coordinators only from its command line. A coordinator at a new address needed a restart of the whole fleet, and
until then its election made every node look down. A new process under an old host name had a quieter fault: while the old one was only
paused, both had one server ID, and each could form a quorum with one of the other two.

## The member list

| Option | Result |
|---|---|
| ZooKeeper's reconfiguration | Rejected from reading 3.9.6. A looking server adopts any higher configuration from an election message, even from a non-member, so a copy at a retired address could be pulled into production. The configuration is also in every backup's database. |
| Fixed server IDs, with the address changed in the running server | Rejected. ZooKeeper identifies a peer by its ID alone, so the old and the new process would both count. |
| A versioned list whose identity derives the peers' SASL password, with a restart of the embedded server for each version | Built. |

Servers of different versions cannot connect, and none goes back. The new member is empty and has no vote, so the first quorum of a
version is a majority of the former one, which then has none. The successor is a metadata entry that commits under the former version.
A first sketch let the highest proposal win instead; on paper, two interrupted replacements then gave two quorums.

An empty process at an unchanged address goes through the same step, automatically. That costs an election after a lost disk.

On real processes at a load average of 30 on 32 cores, no coordinator was elected for 1.9, 3.9 and 3.1 s in three replacements. A fourth took
7.5 s: the replaced coordinator had announced the list and exited, and the others forgot it while their servers stopped. They now keep it.
Stopping and verifying a server takes 1 to 2 s of each gap; the cause was not found.

The first real run hung, because the new coordinator's command line did not name the one that it replaced, which was the elected one.
Members now pass on the addresses of their callers.

In 1 of 16 runs under load, the elected coordinator never listed the new one, although both had sessions. Either Curator's cache had missed an
event during the restart, or its latch had not repeated a failed creation; the run did not tell which. The elected coordinator now polls its
local server for the candidates, and a latch without a node is replaced after 3 s. The next 16 runs passed.

## Learning the addresses

The list travels in the coordinator's greeting, and a change closes its connections. A message would have needed a handler in three
state machines and in the command line. The greeting also lets a client refuse a copy before it records that coordinator's incarnation.
A copy has the cluster ID and the secrets, but its list starts anew from its own command line, so it does not know all of the client's
addresses. In the other direction, stored addresses count only for the command line and the advertised address that learned them.

None of this is in the simulator, whose metadata store is a model without members, and whose network has no greeting.

## A blocked disk

ZooKeeper elects by the log alone, and answers votes on a thread that needs no disk.

| Option | Result |
|---|---|
| Exit when a sync takes too long | Rejected. Three coordinators on one stalled device would all exit, and a local cluster has no supervisor. |
| Stop the server while the others report a quorum with working disks | Built. ZooKeeper's shutdown waits for its log first, so the election and the followers are closed from another thread. |

The threshold is 2 s. At load averages of 25 to 30, another coordinator was elected 0.6 to 2.4 s after the withdrawal, in six cases.

## A router's stop report

`CoordinatorFaultTest` failed once because `status` called a router down after SIGTERM. From reading: the router posted its stop report to
its event loop, and with no client to drain could close that loop first. It now waits until the loop has run for 100 ms after the report.
