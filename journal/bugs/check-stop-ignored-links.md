# `node check-stop` overlooked failed links and expired certificates

**Found by** an independent model tester of the deployment, on real processes.

**Symptom.** It approved the stop of a primary whose followers could not reach each other, and counted a member or coordinator whose certificate had expired. The group or all failover then stopped.

**Cause.** It proved only that the remaining members sync an entry from the present primary, on connections that were already open.

**Fix.** The members already send each other a report every second, and heartbeats now carry the age of the last ones. The remaining two must have heard each other after the
request began, and `status` names a link that has been silent for 5 s. Before a primary's stop, a survey must find that the routers reach a follower. A process that reports
an expired certificate does not count. Every coordinator keeps those reports, so a newly elected one has them.

The same mistake was in the check of a coordinator: after a link failure between two zones, it approved the stop of the third. Their pings now show that.

**Cost.** A check takes about a second longer. A heartbeat has about 12 further bytes. A member of 0.3.0 reports no ages, and counts as connected.

**Test.** `StopCheckConnectivityTest`.
