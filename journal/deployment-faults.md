# Deployment faults from assumptions about dependencies

Trials of ordinary deployments of 0.2.0 found these. The rejected options were judged by reasoning, not built or measured.

| Fault | Choice | Rejected |
|---|---|---|
| After a secret change, the ACL held a SHA-1 digest that a server with SHA-256 never matched. | A second session with only the new credential creates the vote, and the ACL is copied from that node. | An option for the algorithm: a wrong value would still lock the cluster out. |
| ZooKeeper both binds and announces its own `server.N` entry, so peers connected back to the listen address, which the certificate lacks. | The sender announces its advertised address. | Ignoring the address at the receiver: peers of 0.2.0 would still use it during a rolling upgrade. Listening on all addresses: that ignores `--listen`. |
| `fsGroup` makes the library directory group-writable, and the node refused it. | Delete it and extract again; load from memory after any other failure. | Only restoring the mode: a CRC does not show that the file is unchanged. |
| Certificates expired unnoticed. | Each process reports its own, from 14 days before. Only the path to the trust anchor counts, because bundles keep expired certificates. | Failing a router's `/ready` when storage certificates expire: all routers would leave the load balancer together, and none is at fault. |
| The launcher took a JVM's whole stdout as options, and discarded it on failure. | Each option has a prefix, and errors go to stderr. | Clearing `JAVA_TOOL_OPTIONS`: agents and trust stores are configured there. |
