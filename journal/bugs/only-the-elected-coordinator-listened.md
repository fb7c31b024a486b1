# A process that reached only the other coordinators was never heard

**Found by** an independent model tester of the failover rules, on real processes.

**Symptom.** After one link between zones had failed, a zone's routers could not write for as long as it lasted, while `status` said `ready`. A router that restarted there got no shard map.

**Cause.** A coordinator that was not elected dropped every message of a router, and only counted those of a node.

**Fix.** A process that can connect to a coordinator which can connect to the elected one is heard. While it gets no answer, it sends small probes to all coordinators, which
forward them. If an answer comes through a relay and none directly within 300 ms, it uses that relay, and keeps probing until a direct answer comes. The elected
coordinator sees an ordinary peer, so maps, alerts, surveys, joins and fences all work, and no election is needed. A router that sends an alert also
repeats its subscription, so it notices a failed link or a resignation after a second instead of up to nine.

| Option | Why it was not built |
|---|---|
| Forward everything that a coordinator receives | A searching process would get three answers, and an overloaded coordinator three times the messages |
| Forward on connections that the elected coordinator opens | A copy's coordinator that has a reused address in its list could take the original's nodes. A blocked inbound port [causes a resignation](unreachable-coordinator-stayed-elected.md) instead, which the command line needs anyway. |
| Count routers for a resignation | The successor can be on the other side of the same link |
| Relay through two coordinators | It needs three failed links |

A relayed administrative request is dropped, because a relay has only the cluster secret. The [resignation for unanswered nodes](isolated-coordinator-resigns.md) stays for processes of 0.3.0.

**Cost.** Three small messages every 800 ms from each searching or relayed process, and two forwarded ones for each that reaches another coordinator. Release 0.3.0 drops them with a warning.

**Tests.** `PartialConnectivityTest`, and `ConnectivityMatrixTest` with every cut link and blocked port of three zones.
