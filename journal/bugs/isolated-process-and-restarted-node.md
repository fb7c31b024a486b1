# A process that no coordinator reaches cannot connect to a restarted node

**Open.** It is the cost of the handshake in [restored-copies.md](../restored-copies.md).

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

An independent model tester refuted that the input is the same: the original has its continuity record, and a copy does not. A node could store the incarnations there, and load them
if the record proves its disk current. Only reboots would remain. That is not built yet.

Release 0.3.0 accepted equal coordinator addresses, and [lost writes](copy-with-equal-addresses.md) in that way.

**Test.** `ServerIdentityTest.refusesTheRouterOfACopyWithTheSameCoordinatorAddresses` shows the refusal, and that it ends with the first contact to a coordinator.
