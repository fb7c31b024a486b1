# A process that no coordinator reaches cannot connect to a restarted node

**Open after a reboot.** It is the cost of the handshake in [restored-copies.md](../restored-copies.md).

**Symptom.** A process is cut off from all coordinators, each of them restarts, and so does a storage node. The node refuses that process with
`no coordinator in common` until the process reaches any coordinator.

**Cause.** The node knows only the new coordinator processes, and the client only the former ones. A node of a restored copy has the same view
of a process of its original. In another DNS scope it also has the same files and command line, so no rule on that input accepts one and refuses the other.

| Option | Why it was not built |
|---|---|
| Store the incarnations in the node or in the metadata | A copy inherits them, and accepts the processes of its original. |
| Store them with the command line, and drop them at `--adopt-coordinators` | A copy with the same host names needs no adoption. A router of the original that reaches it would have writes acknowledged by the wrong cluster. |
| Learn former incarnations from a client that knows both | A router that outlives a restore would admit the running nodes of the abandoned history. It also fails if no such client remains. |

Each replaces an outage that ends with the partition by a risk of lost writes.

An independent model tester refuted that the input is the same: the original has its continuity record, and a copy does not.

**Fix.** A node stores the incarnations in `learned-coordinators` with its continuity ID, and its successor loads them only if it continues that ID on the same command line. It then accepts
the same clients as a process that had never stopped. It does not claim them in its own connections, so even a copy of a whole host cannot connect to the original.

**What remains.** Without the record, two runs give the node the same input: its files, its command line, new incarnations at the coordinators' names, and a client that knows only the stored ones.
In the first, its host has rebooted and the client is its own router. In the second, it is a copy in another DNS scope, and the client is the original's router, whose
writes the copy would acknowledge. Permanent continuity records avoid the case.

Another model refuted that in part. A coordinator that continues its own record could announce its predecessors' incarnations, and the node's input would then differ. So could a member of its group
that has kept running. The argument holds only if all of those have rebooted too. The fix was not built:

- The coordinator's port opens before its record is read, and a connection announces incarnations only once. With `--zookeeper`, the record does not prove that the directory is the original.
- A client must accept the announced incarnations without claiming them, which needs another field in the greeting.
- A mistake there loses writes, while this outage ends with the partition.

Release 0.3.0 accepted equal coordinator addresses, and [lost writes](copy-with-equal-addresses.md) in that way.

**Test.** `ServerIdentityTest.refusesTheRouterOfACopyWithTheSameCoordinatorAddresses` shows the refusal, and that it ends with the first contact to a coordinator.
`InProcessClusterTest` has the restart, and the reboot as an expected failure.
