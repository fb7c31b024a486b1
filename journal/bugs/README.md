# Bugs

Each entry records one bug: how it was found, its cause, and the fixes that were tried. The open ones are in the [known issues](../../README.md#known-issues).

## Sessions and request IDs

- [A write beside a `BADTOKEN` left no entry](write-beside-badtoken-left-no-entry.md)
- [A cancelled call consumed the only `BADTOKEN`](cancelled-call-consumed-badtoken.md)
- [A lookup by a library of 0.3.0 hid a trade's lost part](earlier-library-lookup-hides-lost-part.md)
- [`TOKENMERGE` dropped an entry for a library of 0.3.0](merge-drops-entry-of-earlier-library.md)
- [A stored reply from a cut-off router hid a lost part](stale-router-hides-lost-part.md)
- [An eviction hid a forced recovery from below format level 4](recovery-without-a-time.md)
- [A client without `TRANSACTIONS` missed its own trade](call-without-transactions-misses-trade.md)
- [A cancellation on a deposed primary moved a session back in time](cancellation-rewinds-session.md)
- [Folding as the protocol page said corrupted an entry](documented-fold-corrupts-entry.md)
- [A merge, a retry or an error hid a lost write from its session](dropped-entry-hides-lost-write.md)
- [A former primary returned an erased player's stored reply](former-primary-returned-erased-reply.md)
- [A retry after `ERASETAG` shared the reply of an earlier retry](joined-retry-returned-erased-reply.md)
- [Fresh reads failed above a round trip of 300 ms](fresh-reads-with-a-slow-round-trip.md)
- [A router gave an erased reply to a call that had joined its original](joined-call-returns-erased-reply.md)
- [One `TOKENMERGE` stalled a router](large-token-merge-stalls-router.md)
- [An evicted entry hid a lost write](evicted-entry-hides-lost-write.md)
- [A request ID from the future could not be cancelled](future-request-id-cannot-be-cancelled.md)
- [A forced recovery refused the folded entry of a kept write (partly open)](kept-write-refused-after-fold.md)
- [A router's clock hid a forced recovery from a client without `SPLITS`](router-clock-hides-recovery.md)
- [A slow `CALL` that read a changing key never succeeded](slow-call-of-changing-key.md)
- [After a syntax error, a library of 0.3.0 erased a folded entry](syntax-error-erases-folded-entry.md)
- [A transaction checked the token only for its first key](participant-ignores-lost-token.md)
- [A repeated `DEL` with reordered keys ran again after `ERASETAG`](reordered-delete-after-erasure.md)
- [A repeated `DEL` with reordered keys ran again](reordered-delete-runs-twice.md)
- [A request ID with several `permanent:` prefixes](repeated-permanent-prefix.md)
- [A write with a request ID behind a stalled read](request-id-write-behind-stalled-read.md)
- [`GETREPLY` missed the session's own write](stored-reply-read-by-token.md)
- [An error about an ID's time did not end in the suggested time](token-after-suggested-time.md)
- [An undone token passed an uncommitted restart skip](token-passes-uncommitted-skip.md)
- [After a split, a token read on the parent missed the session's own write](token-read-across-split.md)

## Pipelines and the router

- [Replies that were still arriving ended a router](arriving-replies.md)
- [Blocking pipelines were reset instead of getting `TOOLARGE`](blocking-pipelines-were-reset.md)
- [A busy connection stayed refused after an outage](busy-connection-stays-refused.md)
- [Calls ran seconds late behind the router's read-ahead](calls-age-in-read-ahead.md)
- [A connection that closed during its migration was never released](close-during-migration.md)
- [Writes that a close leaves in the client's kernel](close-with-unsent-writes.md)
- [A router without memory dropped the received writes of closed clients](closed-clients-lost-received-writes.md)
- [A closed connection with unsent fragments stayed counted](closed-connection-with-fragments.md)
- [`cluster up` waited three minutes for a killed node](cluster-up-reused-pid.md)
- [`CLUSTERDOWN` made go-redis repeat a pipeline's writes](clusterdown-repeated-pipeline.md)
- [A restarted router answered with errors](commands-before-the-first-map.md)
- [The delayed rest of a pipeline](delayed-rest-of-pipeline.md)
- [A deletion ran behind a read that got `CLUSTERDOWN`](deletion-behind-failed-read.md)
- [A child kept its sibling's decisions](discarded-trim.md)
- [Without a coordinator, a command for a down group waited without a limit](down-group-without-coordinator.md)
- [`node replace` said that an empty coordinator's directory was not empty](empty-coordinator-called-not-empty.md)
- [New processes answered with errors without any fault](errors-in-new-processes.md)
- [A paused client was closed, and its resend overwrote a newer value](evicted-client-repeated-write.md)
- [One failed group filled a multiplexed connection](failed-group-fills-a-connection.md)
- [A half-closed client's old write replaced a newer value](half-closed-client-overwrote-newer-value.md)
- [A held write started after its deadline](held-write-deadline.md)
- [A slot's hold ends between a retried save and its unlock](hold-ends-inside-a-retry.md)
- [An inconsistent point had writes from after its time](inconsistent-point-has-later-writes.md)
- [A dozen large `WATCH` commands ended a router](large-watches-ended-router.md)
- [Late writes that no stall check saw](late-write-after-short-stall.md)
- [Many pipelines of large values get errors](many-pipelines-of-large-values.md)
- [The memory of requests below 16 KiB](memory-of-small-requests.md)
- [`TOKENMERGE` with a token from after a forced recovery hides a lost write](merge-with-later-token-hides-lost-write.md)
- [Migrating connections ended a router](migration-copies-floors.md)
- [A token read could miss a trade after its connection changed event loops](migration-forgets-missing-floors.md)
- [Pipelined MGETs waited for one timeout after another](multi-slot-reads-in-outage.md)
- [An oversized request got two replies](oversized-request-answered-twice.md)
- [Pipelines of small MGETs were refused](parts-in-pipeline-window.md)
- [The shutdown timeout cut a router's drain](shutdown-timeout-cut-drain.md)
- [SIGTERM cut a received pipeline](pipeline-at-sigterm.md)
- [A queued large write hid a stall](queued-write-hides-a-stall.md)
- [A client that did not read kept other clients' large reads refused](replies-of-an-inactive-client.md)
- [Copies of a reply ended a router](reply-copies.md)
- [`HRANDFIELD` with `WITHVALUES` in a transaction ended a router](flattened-pairs-end-router.md)
- [The JVM could use a wrong file descriptor](jvm-read-wrong-descriptor.md)
- [The validation of read-only transactions ended a router](read-validation-without-credit.md)
- [A write's `HRANDFIELD` depended only on its request ID](sample-depended-on-request-id.md)
- [A resent pipeline read the state after its own write](resent-read-before-write.md)
- [Resent reads of a million fields ended a router](resent-reads-ended-router.md)
- [`AUTH` after `RESET` closed a used connection](reset-closed-used-connection.md)
- [Finished commands filled a router's heap](retained-last-command.md)
- [A retried unlock overtook a refused save](retry-overtakes-refused-save.md)
- [A refused save held no slot in a connection's second outage](second-outage-starts-no-hold.md)
- [Limit: `SIGTERM` can cut a pipeline that is still arriving](sigterm-cuts-arriving-pipeline.md)
- [`SIGTERM` dropped the input in a router's socket](sigterm-dropped-socket-input.md)
- [The simulated client recorded a child's entry under its root](simulated-client-misfiled-an-entry.md)
- [A slow write of a closed connection overwrote a newer value](slow-execution-of-a-closed-write.md)
- [A slow reader was closed for reading nothing](slow-reader-is-closed.md)
- [A slow shard was declared down](slow-shard-was-declared-down.md)
- [Connections that wait in the accept queue through a stall](stalled-accept-queue.md)
- [A write that got `TIMEOUT` replaced a later write of its connection](timed-out-resend-overtook-later-write.md)
- [Refusals without a shard map were not counted](uncounted-refusals-without-map.md)
- [An unlock ran behind a skipped save whose error was unsent](unlock-behind-skipped-save.md)
- [A delayed unlock ran behind a save that was cancelled after its `TIMEOUT`](unlock-behind-cancelled-save.md)
- [A close for memory made ioredis run `EXEC` without its `WATCH`](evicted-watch-loses-update.md)
- [The waiting writes of paused clients stopped all large commands](paused-writers-hold-memory.md)
- [The unread replies of paused clients stopped all large commands](channel-buffers-keep-overdraft.md)
- [A burst of reads waited for a down group although the reserve was free](waiters-miss-the-reserve.md)
- [A save for a down group kept the large commands of other groups waiting (partly open)](down-group-keeps-the-overdraft.md)
- [Commands that waited for a down group kept the replies of healthy ones](retained-parts-fill-the-pool.md)
- [A small command waited for a down group after a large request](read-buffer-fills-allowance.md)
- [Commands on several groups take the reserve of the healthy ones (open)](multi-group-input-takes-reserve.md)
- [Thousands of pipelines ran one at a time](many-pipelines-run-serially.md)
- [Concurrent `CLIENT LIST` commands stalled a router](client-list-stalls-router.md)
- [A full pool and its overdraft exceeded a router's heap](pool-and-overdraft-exceed-heap.md)
- [A saturated router sent only calls that had no time left](saturated-router-sends-late-calls.md)
- [No eviction freed a paused client's input, or the replies behind its oldest command](paused-clients-keep-input.md)
- [An unlock ran behind a transaction whose save was evicted](unlock-behind-evicted-transaction.md)
- [Writes with large replies closed their connection again and again](large-replies-close-connection.md)
- [Unread replies ended a router](unread-replies-end-router.md)
- [Writes behind slowly read replies overwrote newer values](writes-behind-a-slow-reader.md)
- [Writes that waited for a slow write made other players' writes fail](writes-behind-a-slow-write.md)
- [Writes behind unread replies overwrote newer values](writes-behind-unread-replies.md)
- [Writes that were sent after a node's pause were dropped](writes-dropped-after-node-pause.md)
- [Writes before a close were dropped without a stall](writes-dropped-without-stall.md)

## Commands and trades

- [A request for two keys starved while trades locked each in turn](alternating-locks-starve-request.md)
- [Complete trades that ran during the upgrade were listed as half done](complete-trade-listed-after-upgrade.md)
- [A delayed first step reopened a finished trade](delayed-escrow.md)
- [Through `CALL`, a trade with a near and a distant participant never committed](distant-trade-never-commits.md)
- [A trade that had taken effect was answered with `REQIDEXPIRED`](erased-reply-of-committed-trade.md)
- [EXEC ran after a refused WATCH](exec-after-refused-watch.md)
- [Expired keys were not deleted during a move, or in a full group](expiry-stops-in-moves-and-full-groups.md)
- [A failed WATCH was reported as a conflict](failed-watch-reported-as-conflict.md)
- [One host's wrong clock ended keys early, or extended them](host-clock-shifts-deadlines.md)
- [Writes of another field made a large write fail](large-write-overtaken-on-another-field.md)
- [A read-only transaction returned half of many trades](late-vote-splits-view.md)
- [One fast clock misdated writes and extended locks, and a network delay shortened them](later-of-two-clocks-misdates-writes.md)
- [After a failover, one fast clock extended every lock](late-deadlines-after-failover.md)
- [A primary that was slightly behind set early deadlines](early-deadline-of-a-slow-primary.md)
- [A stalled first probe of a clock extended deadlines](stalled-clock-probe-extends-deadlines.md)
- [Without a majority of clocks, the coordinator misdated restore points](points-without-a-clock-majority.md)
- [A follower with a slow clock returned expired keys](slow-follower-returns-expired-key.md)
- [A long write beside other players' writes](long-write-beside-other-writes.md)
- [New commands before `cluster upgrade` gave wrong answers to their retries](new-commands-before-upgrade.md)
- [Trades that waited for a down home saturated a healthy group](overdue-intents-saturate-group.md)
- [One `HRANDFIELD` ended all members of a group](random-fields-retain-values.md)
- [A session read behind a scan of all keys](read-behind-full-scan.md)
- [An MGET of a million keys never succeeded](read-of-a-million-keys.md)
- [A read of many keys never ended while they kept expiring](read-of-expiring-keys-never-ends.md)
- [A read showed a later write without the trade before it](read-skips-acknowledged-trade.md)
- [A token read waited for a later lock once the key's deadline had passed](read-waits-for-expired-locked-key.md)
- [A follower returned an expired key, because it lacked the release of its lock](follower-returns-expired-locked-key.md)
- [A retried slow read never ended once one of its keys had expired](slow-read-repeats-expired-result.md)
- [Repeated keys and fields count in a command's size](repeated-names-in-a-command.md)
- [The retry of an applied trade got `TOOLARGE`](retried-trade-gets-toolarge.md)
- [After the retry of a trade, a session saw half of another](retried-trade-hides-a-later-trade.md)
- [The token of a retried trade missed a participant's lost part](retried-trade-omits-participant.md)
- [One `SCAN` lists a long hash tag](scan-of-a-long-hash-tag.md)
- [The receipt example paid a grant of 0.3.0 again after an erasure](earlier-grant-repeats-after-erasure.md)
- [A pipelined read missed the resent trade ahead of it](pipelined-read-misses-resent-trade.md)
- [A read-only transaction never took locks again after one refusal](read-transaction-never-locks-again.md)
- [A token read waited for a later lock of a trade through its router](token-read-waits-for-undecided-trade.md)
- [The list of half-done trades hid its gaps, and damaged binary keys](trade-check-report-misleads.md)
- [The guide's version loop accepted a write from deleted data](version-loop-misses-deletion.md)
- [The list of half-done trades includes lost parts that only read](trade-check-lists-read-only-part.md)
- [The list of half-done trades omits a side that was lost with the home](trade-check-omits-third-side.md)
- [A trade hid a lost write from its session](trade-hides-lost-write.md)
- [An acknowledged trade was never applied, and its keys stayed locked](trade-never-resolved.md)
- [A watch ignored a restart skip](watch-across-restart-skip.md)
- [`WATCH` of a hash that one transaction creates and empties](watch-of-a-created-and-emptied-hash.md)
- [A write took an expired key for a live one](write-without-group-time.md)

## Client libraries

- [A callback's exception ended the client's reconnections](callback-exception-stops-reconnection.md)
- [A blocked callback during an outage deadlocked the client](client-blocked-expiry.md)
- [With a wrong clock, a router's crash failed a write with `REQIDEXPIRED`](client-clock-offset.md)
- [The client never reconnected after a shortage of descriptors](client-descriptor-shortage.md)
- [The client never left routers that were cut off from the cluster](client-isolated-routers.md)
- [A repetition from a callback overflowed the stack](client-nested-refusal.md)
- [`close` returned before unsent calls had failed](close-before-unsent-calls-fail.md)
- [Python 3.13 refused the documented private CA](documented-ca-refused-by-python.md)
- [The futures of waiting logins retain their replies](futures-retain-replies.md)
- [A resumed session read data older than its token](imported-child-below-parent.md)
- [The client alternated between two isolated routers](isolated-routers-replace-each-other.md)
- [Waiting logins got only part of the spare capacity](login-backlog-spare-capacity.md)
- [One unavailable group made a client's other logins fail](logins-behind-unavailable-group.md)
- [Node and Python never left routers that were cut off from the cluster](node-and-python-keep-isolated-routers.md)
- [Repeating a refused write froze a Node process](node-refusal-starves-event-loop.md)
- [One refused key blocked the other logins of its shard](one-refused-key-blocks-logins.md)
- [A write with too many arguments was resent for 10 s](oversized-write-closes-shared-connection.md)
- [With eager tasks, one connect error removed a Python connection for good](python-eager-task-loses-connection.md)
- [The Python client stored an enum member's name](python-enum-stored-as-name.md)
- [A Python guard with a float compared bytes](python-float-guard-compares-bytes.md)
- [The Python client leaked one list for each trade](python-push-leak.md)
- [The Python client could not resolve a host name after the main thread had returned](python-resolver-uses-default-executor.md)
- [A signal handler deadlocked the blocking Python client](python-signal-handler-deadlock.md)
- [The receipt example granted a payment again after `ERASETAG`](receipt-granted-after-erasure.md)
- [The receipt example paid twice beside a server with the example of 0.3.0](receipt-granted-by-both-example-versions.md)
- [`OVERLOADED` and `CLOSED` waited for the application's common pool](refusals-on-the-common-pool.md)
- [The retry budget delayed the writes of a throttled shard](retry-budget-delays-throttled-writes.md)
- [`scanKeys` refused its own cursor](scan-keys-cursor.md)
- [A session failed once on each shard after `BADTOKEN`](session-after-badtoken.md)
- [A small field's reads waited behind logins](small-field-behind-large-field.md)
- [A purchase ran after `NotAppliedException`](temporary-refusal-outcome.md)
- [`executeCommand` timed out only after every blocked callback](timeout-behind-blocked-callbacks.md)

## Replication and failover

- [A blank member's reply let a group resume without acknowledged writes](blank-member-votes.md)
- [A member acknowledged writes after it had deleted its stores](commits-without-a-store.md)
- [Repeated elections kept a spare from replacing a dead member](elections-postpone-a-replacement.md)
- [One host's crash during a rebuild stopped a group's writes](host-crash-during-a-rebuild.md)
- [A follower whose disk hung was never excluded](hung-follower-is-excluded.md)
- [A primary with a hung disk was kept if a follower returned during the hang](hung-primary-beside-a-returned-follower.md)
- [An isolated primary was never replaced beside a restarted follower](isolated-primary-beside-unverified-follower.md)
- [A group stayed down after losing its primary during a rebuild, although the former member ran](primary-lost-during-a-rebuild.md)
- [A primary that only its followers reached was never replaced](primary-that-only-followers-reach.md)
- [A primary whose store applied nothing kept its role](primary-with-a-full-tail.md)
- [A group waits if a follower restarts just as its primary is lost](restart-as-the-primary-is-lost.md)
- [Two intact members got no primary after both restarted beside a dead one](restart-beside-an-excluded-member.md)
- [A former member exited when it got its position back](returning-member-rejoins.md)
- [A new primary with a slow disk was kept beside a restarted follower](slow-appointee.md)
- [Slow syncs on both followers caused endless failovers](slow-followers-cause-no-failover.md)

## Old disks and coordinators

- [An epoch continued after a restore backward and forward](epoch-continues-after-backward-and-forward-restore.md)
- [A late fence reply of an old disk counted as a complete log](late-fence-reply-counted-as-complete.md)
- [A revoked join hid the replacement of a disk](revoked-join-hides-replacement.md)
- [Coordinators that returned to their former directories continued an old epoch](coordinator-returns-to-former-directory.md)
- [A group that lost a disk before its first appointment waited for an operator](lost-disk-before-first-appointment.md)
- [An old and an empty disk beside old metadata lost a write](old-and-empty-disk-beside-old-metadata.md)
- [Coordinators in containers could not share the continuity directory](coordinators-in-containers.md)
- [A copy of the coordinators in another DNS scope overwrote its original](copy-with-equal-addresses.md)
- [A member's return to its current disk did not end the outage of an old one](current-disk-after-an-old-one.md)
- [A deposed coordinator took a node from the elected one](deposed-coordinator-keeps-a-node.md)
- [Old metadata and an empty disk let a deposed primary commit again](deposed-primary-gains-a-new-disk.md)
- [A dry run bound empty coordinators to another cluster](dry-run-adopts-cluster.md)
- [A coordinator rejoined 81 s after a partition had ended](election-after-long-partition.md)
- [A suspended client's administrative command ran again](evicted-command-runs-again.md)
- [A group that was cut off from only the elected coordinator had no failover](group-cut-off-from-the-elected-coordinator.md)
- [Idle connections kept a coordinator out of the quorum](idle-quorum-connections.md)
- [An elected coordinator that no storage node reached blocked all failovers](isolated-coordinator-resigns.md)
- [A process that no coordinator reaches cannot connect to a restarted node](isolated-process-and-restarted-node.md)
- [A process that reached only the other coordinators was never heard](only-the-elected-coordinator-listened.md)
- [A coordinator that nobody could connect to stayed elected](unreachable-coordinator-stayed-elected.md)
- [A primary without a coordinator did not exclude its blank follower](late-exclusion-of-a-blank-follower.md)
- [A flipped bit in `learned-coordinators` kept a node from rejoining](learned-coordinators-checksum.md)
- [Old metadata removed a member's current disk from the list](list-version-issued-twice.md)
- [A coordinator's crash during an appointment stopped a group with two intact members](lost-appointment.md)
- [Two old disks at another path lost a write, although their records existed](old-disks-at-another-path.md)
- [Empty coordinators never rebuilt a serving group that had lost a disk](rebuild-beside-a-lost-disk.md)
- [Empty coordinators never rebuilt a group whose member was joining](rebuild-during-a-join.md)
- [A refused clone displaced a running member](refused-clones.md)
- [A repeated `--adopt-coordinators` deleted a coordinator's member list](repeated-adoption.md)
- [Coordinators resigned without end](repeated-resignations.md)
- [A replacement on old metadata got every member refused](replacement-on-old-metadata.md)
- [Three restarts that no rule can tell from a restore](restarts-that-look-like-restores.md)
- [Old metadata and one old disk got a stale member appointed](router-detects-old-metadata.md)
- [The shards of a group that was lost with the coordinators stayed unavailable](shards-of-a-forgotten-group.md)
- [A slow coordinator began a metadata epoch](slow-coordinator-begins-an-epoch.md)
- [One zone's crash began a metadata epoch with an external ZooKeeper](zone-crash-begins-an-epoch.md)
- [An empty coordinator began a metadata epoch after a power loss](empty-coordinator-begins-an-epoch.md)
- [Coordinators with syncs of 400 ms lost their quorum](slow-coordinator-syncs.md)
- [Old metadata and a superseded spare revived a deposed primary](superseded-spare-revives-a-primary.md)
- [A survey took an earlier reply for its own](survey-counts-an-earlier-reply.md)
- [Three members on replaced disks were not told which disks to use](three-former-disks.md)
- [A power loss during a rebuild needed an operator if the rebuilt member returned at a new address](rebuilding-disk-at-a-new-address.md)
- [The answer of a crashed coordinator outlived its reboot](answer-of-a-crashed-witness.md)
- [Two old disks were appointed while the member with the write was joining](appointment-overtakes-a-join.md)
- [A rebuilt disk that old metadata lacks confirms nothing (open)](rebuilt-disk-beside-old-metadata.md)
- [An intact primary and follower wait in a new epoch beside a lost disk](readmission-beside-a-lost-disk.md)
- [A forced recovery on old metadata revived a write that a failover had dropped](recovery-trusts-outdated-appointments.md)
- [A member on an old disk was verified while it lacked a store](verified-without-a-store.md)

## Moves

- [A move exhausted the descriptors of its target](copy-descriptors.md)
- [A move aborted if the target reached only the source's primary](copy-from-the-last-sender.md)
- [An export moved a shard to another region](export-changes-region.md)
- [A failover waited for a lagging follower to copy all data](followers-keep-log-for-each-other.md)
- [One failed link during a handoff stopped a shard](link-failure-during-handoff.md)
- [Bursts of writes restarted a move's deadline](move-deadline-and-bursts.md)
- [A move completed although a target member had died](move-to-a-degraded-group.md)
- [Outliers alone lowered a copy's rate](outliers-lower-the-copy-rate.md)
- [A copy from a second sender counted as no progress](progress-after-sender-change.md)
- [A move's throttle made writes fail](throttle-fails-writes.md)
- [Large values escaped a move's throttle](throttle-of-large-values.md)
- [A move kept a sender that its target could not reach](unreachable-sender.md)

## Growth and placement

- [A delayed proposal replaced an accepted pool](delayed-pool-proposal.md)
- [Each pipelined command waited for its own refresh of the pools](repeated-pool-refresh.md)
- [A cut-off router never answered a command for an unknown pool](unknown-pool-on-a-cut-off-router.md)
- [`DBSIZE` omitted a pool that its router had not learned](dbsize-omitted-unknown-pool.md)
- [A router without coordinators lost a shard of a removed group](shard-of-a-removed-group.md)
- [A split used the margin of free space, and ignored a pin](split-admission.md)
- [A pin did not stop a split whose switch a former coordinator had requested](pin-missed-a-former-switch.md)
- [A router without coordinators never found a shard that was split and drained](router-never-found-split-shard.md)
- [Empty coordinators never learned a split whose group was removed](split-of-a-removed-group.md)
- [A split ended all three members for lack of file descriptors](split-without-descriptors.md)

## Repair and forced recovery

- [A disputed store was deleted after one bad block](damaged-disputed-store.md)
- [One damaged file at a power loss needs a forced recovery](damaged-file-at-a-power-loss.md)
- [A former owner deleted the only copy of an abandoned shard](deletion-after-abandonment.md)
- [A dispute from a rolling upgrade outlasted its runbook](dispute-outlasts-its-runbook.md)
- [A disputed shard waited for the scrubs of all other shards](dispute-waits-for-other-scrubs.md)
- [Members served rows that a scrub had found to differ](disputed-shard-serves-wrong-rows.md)
- [Two disputed shards stopped all other scrubs of their group](disputes-stop-other-scrubs.md)
- [The preview of a recovery on empty coordinators was empty](empty-preview-on-empty-coordinators.md)
- [A clean stop beside a dead follower needed a forced recovery](exclusion-across-terms.md)
- [One failure at the start of a replacement needed a forced recovery](failure-as-a-replacement-begins.md)
- [A forced recovery duplicated a traded item, and nothing reported it](half-done-trade-is-not-named.md)
- [A forced recovery from a clone dropped writes that its holder had logged](clone-missed-writes-with-unsaved-commit.md)
- [A router followed old coordinators back behind a forced recovery](router-followed-a-map-behind-a-recovery.md)
- [A forced recovery ignored the log of a member that old metadata lacked](recovery-ignored-an-unlisted-members-log.md)
- [A forced recovery used a clone without the log beside it](clone-ignored-its-holders-log.md)
- [A forced recovery dropped the writes that followed a move's switch](handoff-tail-reuses-sequences.md)
- [No command recovered the last of three hosts](lone-survivor-recovery.md)
- [One lost disk together with damaged stores](lost-disk-and-stores.md)
- [After an upgrade from 0.1.0, a move needed a second recovery](lost-handoff-of-format-1.md)
- [Rebuilt coordinators forgot forced recoveries](lost-ranges-after-rebuild.md)
- [A lost store directory ended a dispute](lost-store-ends-a-dispute.md)
- [A move completed with the rows of an outvoted store](move-of-outvoted-checkpoint.md)
- [A repair deleted the writes that a forced recovery had given up](quarantine-after-recovery.md)
- [A quarantine took the space of its rebuild](quarantine-blocks-rebuild.md)
- [A quarantine with a shard's only copy was called deletable](quarantine-verdicts.md)
- [A rebuild copied the untrusted store](rebuild-copy-source.md)
- [A forced recovery dropped the logged writes of a second moved shard](recovery-drops-logged-writes.md)
- [A forced recovery dropped a write whose holder paused while it was awaited](recovery-forgets-awaited-copy.md)
- [A coordinator failover made a forced recovery keep less than it had shown](recovery-forgets-best-copy.md)
- [A forced recovery ignored the copies of former members](recovery-ignores-former-members.md)
- [A forced recovery ignored the log of an aborted move](recovery-ignores-log-of-aborted-move.md)
- [A forced recovery ignored the log of a member that it did not choose](recovery-ignores-log-of-other-member.md)
- [A forced recovery took a healthy group's shard](recovery-repeats-undone-moves.md)
- [An abandoned member displaced a recovered group](recovery-reuses-term.md)
- [A forced recovery without the appointments refused kept tokens](recovery-without-appointments.md)
- [A rebuild started again while a peer stayed damaged](repeated-rebuild.md)
- [A spare or a lost disk decided a dispute](replacement-ends-dispute.md)
- [A returning member answered the token of an abandoned write](returning-member-serves-lost-writes.md)
- [The rollback of one member decided a dispute](rollback-ends-dispute.md)
- [A salvage refused the child of a recent split](salvage-across-skipped-sequences.md)
- [A salvage refused a new shard](salvage-of-new-shard.md)
- [The scrub could outvote the only correct store](scrub-of-copied-stores.md)
- [A slow command is no evidence of damage](slow-command-is-no-damage.md)
- [The Java client abandoned a slow upload](slow-upload-progress.md)
- [A store that was no copy was counted as one](stale-record-of-a-copy.md)
- [An upgrade reopened a resolved mismatch](upgrade-reopens-resolved-mismatch.md)

## Backup and restore

- [A checkpoint trusted a single store](checkpoint-trusted-one-store.md)
- [A copy continued a point that listed none of its members](backup-continued-without-proof.md)
- [A feed's position assumed that the archive never changes](feed-position-assumed-an-order.md)
- [A player's restore duplicated a traded item, and exited with 0](player-restore-duplicated-a-traded-item.md)
- [The feed refused its own position after a forced recovery](feed-refuses-position-after-recovery.md)
- [A resumed feed called valid writes lost, and did not repeat them](resumed-feed-omitted-writes-after-a-loss.md)
- [One damaged restore point made all others suspect](damaged-point-made-all-suspect.md)
- [A feed that repeated a failed read printed unusable positions](retried-feed-had-another-order.md)
- [A player's restore omitted one of two other players who share a slot](later-trade-omitted-a-player.md)
- [A player's restore could undo the repair of a half-done trade, and one cause hid another](player-restore-undid-a-repair.md)
- [Erased values outlasted the retention in two places, and an idle checkpoint its replacement](archive-objects-outlived-their-age.md)
- [A restore that had lost its coordinators named no next step](restore-lost-its-coordinators.md)
- [The runbook for a lost shard overwrote the keys of other pools](shard-runbook-overwrote-other-pools.md)
- [A player's restore returned one side of a lost trade](player-restore-returned-lost-trade.md)
- [An interrupted upload stayed in a directory archive](interrupted-upload-outlasted-retention.md)
- [A participant's line omitted a peer with the same slot number in another pool](trade-omitted-peer-with-equal-slot.md)
- [A restore put rows of format level 5 into a cluster at level 4](restore-below-the-level-of-its-rows.md)
- [A feed that resumed after a reused point number printed unusable positions](resumed-feed-had-another-order.md)
- [With one restore point deleted, a restore returned older data](deleted-point-restored-older-data.md)
- [A command exited with 0 although its report was not written](unwritten-report-exited-with-zero.md)
- [A checkpoint waited for an index of another group's log](checkpoint-waited-for-another-log.md)
- [The archive kept a store that a scrub had outvoted](archive-keeps-outvoted-store.md)
- [The runbook for lost coordinators ended the backup silently](backup-ends-with-lost-coordinators.md)
- [`backup start` failed on a server that creates buckets at the first write](backup-start-needed-a-bucket.md)
- [A short unmount made every later restore point unrestorable](checkpoint-written-to-unmounted-directory.md)
- [A running backup concealed that its archive had returned to an earlier state](backup-concealed-outdated-archive.md)
- [The text report of a player's restore omitted players of a trade](text-report-omitted-players.md)
- [A point names an upload that an outdated archive has lost](point-names-lost-upload.md)
- [A stopped backup's archive does not learn of a scrub's difference](stopped-archive-misses-difference.md)
- [`changes` succeeded on an archive with the points of two copies](feed-ignored-unresolved-conflict.md)
- [The preview of a player's restore passed where the restore was too large](preview-ignored-request-limits.md)
- [A copy of a cluster wrote into the original's archive](cluster-copy-writes-into-archive.md)
- [A clock that was always wrong misdated the points of 0.3.0](constant-clock-error-in-an-old-archive.md)
- [A primary without a link to the coordinators stopped the backup](cut-off-primary-stops-backup.md)
- [An erased player's data stayed in the archive beyond the retention](erased-data-outlasted-the-retention.md)
- [An export gave a value the deadline of another write](export-mixes-value-and-deadline.md)
- [A failed import did not say that its keys do not expire](failed-import-hid-deferred-deadlines.md)
- [The feed repeated request IDs in an erasure, and lacked those of some trades](feed-had-wrong-request-ids.md)
- [`changes` stopped at a long value that began before the backup](feed-stopped-at-unarchived-chunks.md)
- [A point that arrived late broke a resumed feed](late-point-in-resumed-feed.md)
- [`backup verify` reported expired points as missing](unrecorded-expiration.md)
- [The feed misjudged an archive that was absent or replaced](feed-misjudged-an-absent-archive.md)
- [The feed omitted a deletion from a hash of release 0.1.0](feed-omitted-a-field-deletion.md)
- [The feed had no event for lost writes that were never archived](feed-omitted-unarchived-losses.md)
- [After a split, the feed reported kept writes as lost](feed-reported-kept-writes-as-lost.md)
- [After a copy had written into the archive, the feed omitted the original's new writes](feed-was-silent-after-a-copy.md)
- [A shorter retention could not free a full archive](full-archive-cannot-expire.md)
- [An import ignored what followed a gzip member](gzip-trailing-data.md)
- [After an archive had hung, a backup to another URL stalled too](hung-archive-blocks-next-backup.md)
- [An import across a forced recovery reported keys that the cluster had lost](import-across-a-forced-recovery.md)
- [An import of large values hung if a router paused](import-blocks-in-write.md)
- [An import failed on a Redis at `maxmemory`](import-from-a-source-at-maxmemory.md)
- [After a refused SELECT, an import copied database 0](import-ignores-refused-select.md)
- [An import read another server than the one that it had checked](import-of-unverified-source.md)
- [An import resumed although its replica had resynchronized](import-resumes-after-resynchronization.md)
- [An import's abandoned batch overwrote newer values](late-import-batch.md)
- [A directory from after the backup undid writes of the restored cluster](later-directories-after-restore.md)
- [Empty coordinators gave shards to a group from after a restored backup](later-group-after-rebuild.md)
- [A player's later trades omitted a third side, and did not mark lost ones](later-trades-omitted-a-third-side.md)
- [Leftover directories formed the original cluster during a restore](leftover-directories-before-restore.md)
- [A bucket's lifecycle rule deleted objects of the newest points](lifecycle-rule-deleted-needed-objects.md)
- [A bucket with an Object Lock retention refused the backup](locked-bucket-refuses-backup.md)
- [A `lost` event did not name the writes from before a split](lost-event-omitted-a-split-parent.md)
- [A migration's source accepted writes after the import had ended](migration-fence-was-assumed.md)
- [Old coordinator disks deleted restore points under a former retention](old-metadata-deletes-restore-points.md)
- [Rebuilt coordinators chose the owner of an earlier restore](owner-after-two-restores.md)
- [In the feed, a participant's part of a trade preceded its home's](participant-preceded-its-home-in-the-feed.md)
- [A player's restore exhausted its heap](player-restore-exhausted-its-heap.md)
- [A player's restore omitted later trades, and duplicated the item](player-restore-omitted-later-trades.md)
- [A player's restore reordered the fields of a small hash](player-restore-reordered-fields.md)
- [A player's restore undid half of a concurrent purchase](player-restore-undid-half-a-purchase.md)
- [The advice for an RDB file failed for current Redis](rdb-advice-names-wrong-server.md)
- [A pool that was added again after a restore reused key versions](recreated-pool-reuses-sequences.md)
- [`group remove` discarded writes that were not archived yet](removed-group-leaves-gap.md)
- [Repeating a finished restore advised to discard it](repeated-restore-reports-not-empty.md)
- [Changing one option of the backup reset its retention](repeated-start-resets-retention.md)
- [A later directory with a fast clock's term was appointed](restore-admits-fast-clock-directory.md)
- [A declared restore kept a directory that the operator had not restored](restore-keeps-an-unrestored-directory.md)
- [A restore wrote a bound pool's split shards to another region](restore-places-child-outside-region.md)
- [A restore reused key versions and accepted the tokens of lost writes](restore-reuses-sequences.md)
- [A restore silently continued from a former owner's copy](restore-takes-outdated-copy.md)
- [A declared restore took a store from a removed later group](restore-takes-store-of-later-group.md)
- [A restore with a clock behind the archive could reuse key versions](restore-with-a-clock-behind-the-archive.md)
- [A restore of copied directories ended the backup silently](restored-copies-have-no-backup.md)
- [A resumed feed skipped writes if two points had one number](resumed-feed-skipped-writes.md)
- [An import or export resumed although the cluster had changed](resumed-transfer-of-changed-cluster.md)
- [`backup restore` returned before the routers knew of the restore](router-unaware-after-restore.md)
- [No command recovered the stores of three quarantined nodes](salvage-of-three-quarantined-nodes.md)
- [A coordinator's slow clock made a restore include later writes](slow-coordinator-clock-misdated-points.md)
- [Over HTTPS, an upload that the server stopped reading had no timeout](stalled-tls-upload-never-ends.md)
- [`backup stop` did nothing just after the loss of the metadata](stop-before-the-members-report.md)
- [A copy with a truncated log counted as complete](truncated-log-copy.md)
- [A truncated S3 listing made an old point the latest](truncated-s3-listing.md)
- [One unrestored directory undid the writes of another group](unconfirmed-term-repairs-metadata.md)
- [An undeclared restore at format level 2 reused key versions](undeclared-restore-at-level-2.md)
- [A restore without `cluster restore` reused key versions](undeclared-restore.md)
- [An undone copy with a higher skip displaced the restored owner](undone-history-with-later-skip.md)
- [Checks of a backup passed without evidence of its end](unproven-ends-of-backups.md)
- [`backup verify` called an archive intact that had vanished during the check](verify-passes-unmounted-archive.md)
- [`backup verify` checked one child of a split](verify-skips-split-child.md)
- [A watch across a restore](watch-across-restore.md)
- [A player's restore dated each write by when its uploader saw it](write-time-came-from-the-uploader.md)

## Storage, disk space and memory

- [`check-stop` counted a coordinator with a full volume](check-stop-full-coordinator.md)
- [A shard with a large manifest could not leave full volumes](checkpoint-on-full-volume.md)
- [A node on a full volume hung while it closed its stores](close-deadlock-on-full-volume.md)
- [A write stall after a full volume restarts the node](write-stall-after-full-volume.md)
- [A store never compacted again after a full volume](compaction-after-full-volume.md)
- [The conversion of a hash tag with many permanent request IDs](conversion-of-many-permanent-ids.md)
- [`NOSPACE` outlasted deletions, and the stores grew](deletions-free-no-space.md)
- [Request records and receipts accumulated under frequent restarts](soak-keeps-request-records.md)
- [Deleting a quarter of a full shard freed nothing](deletions-on-full-volumes.md)
- [Erased stored replies stayed in the files](erased-replies-in-files.md)
- [An idle group kept erased values in `log/last-blocks`](erased-values-in-last-blocks.md)
- [No failover completes beside a follower that has stopped for lack of space](full-follower-blocks-failover.md)
- [A full primary kept its role after disk stalls of its followers](full-primary-beside-unfit-followers.md)
- [`HDEL` of many large values](hdel-of-large-values.md)
- [The log depended on atomic block writes and on O_DIRECT](log-on-weak-devices.md)
- [Moves freed nothing on a follower that had stopped for lack of space](moves-free-nothing-on-a-full-follower.md)
- [Processes that exceed `--memory`](processes-above-their-memory.md)
- [A follower deleted stores that it could not copy back](rebuild-on-full-volumes.md)
- [A restart emptied a store that was the last copy](released-store-flush.md)
- [Compactions gave away the reserve that deletions need](reserve-for-deletions.md)
- [A second overflow of its volume ended a node](second-overflow-ends-node.md)
- [A node on a full volume exited after a slow close](slow-close-on-full-volume.md)
- [A node could not load its libraries on a full volume](start-on-full-volume.md)
- [The fragments of a row that is not cached](unbounded-row-fragments.md)
- [One undeletable file kept others in the trash](undeletable-trash.md)
- [The first start after an upgrade failed on a full volume](upgrade-on-full-volume.md)
- [A clock that stepped back stopped flushes](wall-clock-waits.md)
- [The write limit of an unconverted hash](write-limit-of-an-unconverted-hash.md)
- [Writes to a hash of millions of fields](writes-to-a-huge-hash.md)

## Deployment and security

- [`check-stop` counted a dead coordinator](check-stop-dead-coordinator.md)
- [`node check-stop` permitted a stop that ended the writes](check-stop-ignores-full-member.md)
- [`check-stop` counted dead coordinators of an external ZooKeeper](check-stop-with-external-zookeeper.md)
- [`node check-stop` overlooked failed links and expired certificates](check-stop-ignored-links.md)
- [`status` said `ready` for shards that took no writes](ready-while-a-shard-took-no-writes.md)
- [One host's idle connections displaced other hosts' logins](idle-connections-displace-logins.md)
- [JSON output passed a player's control characters to the terminal](json-passed-control-characters.md)
- [The last user of the users file could not be removed](last-user-keeps-access.md)
- [A copy of a local cluster did not start after a coordinator had lost its disk](local-copy-keeps-ensemble.md)
- [One coordinator's mistyped secret locked out the others](mistyped-secret-locks-out-coordinators.md)
- [A new cluster stayed at format level 2](new-cluster-at-an-old-level.md)
- [A no-break space in the users file locked a user out](no-break-space-in-users-file.md)
- [The membership probe had no TLS](probe-tls.md)
- [`status` said `ready` while a group could not commit](ready-without-quorum.md)
- [A new cluster secret locked the coordinators out of an existing ZooKeeper](secret-change-with-external-zookeeper.md)
- [A router accepted a wrong password under an uninstalled locale](secret-variable-locale.md)
- [`--allow-temporary-fence` excused a promoted replica](temporary-fence-excused-promotion.md)
- [`changes` ran out of heap on one write within the limits](feed-exhausted-its-heap-on-one-write.md)
- [A resumed feed omitted a write that expired after its start](resumed-feed-omitted-expired-write.md)
- [After one slow `HRANDFIELD`, equal commands got the same sample](random-sample-repeated.md)
- [Twelve large draws of `HRANDFIELD` took over two minutes](concurrent-draws-took-minutes.md)
- [The manual misdated a participant's line in the feed](participant-line-time.md)
- [A player's restore confused two points of one number](player-restore-with-repeated-point-number.md)
- [A shard that returned to its group forgot a scrub's difference](returning-shard-forgot-difference.md)
- [`--tag` selected another player under an uninstalled locale](tag-under-missing-locale.md)
- [`--log-level debug` logged the S3 session token](session-token-in-debug-log.md)
- [One host's scrapes delayed `/ready`](shared-scrapes.md)
- [A cluster with Ed25519 or P-521 keys never served](tls-key-types.md)
- [Thousands of incomplete requests ended a process without any secret](unauthenticated-connection-count.md)
- [An upgrade right after an election ended the routers of the earlier release](upgrade-overlooks-routers.md)
- [The connections of a lost host blocked `cluster upgrade`](dead-connection-blocked-upgrade.md)
- [A client without a secret ended a coordinator](zookeeper-client-port.md)
- [One peer could fill a coordinator's log](zookeeper-log-flood.md)
- [The certificate alert ended when the certificate expired](certificate-alert-ended-at-expiry.md)
- [A root certificate's expiry was not reported beside its intermediate one](root-expiry-behind-trusted-intermediate.md)
- [No alert saw a follower that was late in applying the log](apply-lag-had-no-alert.md)
- [The restart procedure never ended for a spare](spare-was-never-ready.md)
- [`MEMORY USAGE` and `large-keys` failed on the largest hashes](memory-usage-refused-largest-hashes.md)
- [`hot-keys` missed tags whose writes were pipelined](hot-keys-missed-pipelined-writes.md)
- [A certificate chain in another order was refused without its cause](certificate-chain-order.md)
- [A cross-signed intermediate certificate was not sent](cross-signed-intermediate.md)
- [With TLS, coordinators whose host names end in a dot formed no quorum](coordinator-host-with-final-dot.md)

## Tests

- [The test of a broken invariant raced an appointment](broken-invariant-test-raced-an-appointment.md)
- [A test of restores could draw faults that need an operator](restore-test-drew-a-documented-wait.md)
- [The batcher's test timed out on a busy machine](batcher-test-timeout.md)
- [The convergence check trusted the reported mismatches](convergence-of-disputed-stores.md)
- [A router test timed out on a slow host](fake-node-without-route-replies.md)
- [The test of the memtables' limit depended on the speed of a flush](memtable-test-bound.md)
- [Failing seeds with splits and trades](seeds-with-splits-and-trades.md)
- [The simulator excused disputes and refusals that no fault justified](simulator-excused-disputes-and-full-volumes.md)
- [A check required a log that a snapshot had replaced](snapshot-during-loss-of-two-disks.md)
- [Several fault tests had become weaker](stricter-exclusion-checks.md)
- [`IoErrorTest` failed on a loaded machine](untraced-reserve.md)
- [A test did not resend an admin request that a starting coordinator had reset](admin-request-during-coordinator-start.md)
- [A read of receipts left its snapshot open on a damaged store](receipt-read-left-snapshot-open.md)
- [A stale router of the benchmark got its route without a refusal](stale-router-learned-from-survey.md)
