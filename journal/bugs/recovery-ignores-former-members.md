# A forced recovery ignored the copies of former members

Two independent model testers lost all disks of a group while a replaced member, or a node of a removed group, ran with intact copies.
`group recover` said that no running node had a copy, and kept 0 of 200 keys.

## Cause

The survey asked only the current members of existing groups.

## Fix

It also asks every refused node with stores of this cluster. Such a node applies its log as far as the appointments of its former group
allow, and the new primary copies from it. If it still has a role from before its replacement, the recovery waits for its restart.

Asking every node was not enough: a directory from after a restored backup can have the highest sequence. One whose log ends in a skipped
term is never asked. One whose history the metadata cannot confirm is used only if no other copy exists, and then without its tokens.

The recovery also waits for a follower of a serving group whose log has more of the shard than its store, and for a holder that has yet to
join. Both were ignored too.

The cost is that such a node delays the recovery until it catches up or is stopped. `SurvivingCopyTest` shows the cases, and
`AbandonedHistoryCases.forcedRecoveryTakesNoCopyFromALaterMember` the exception.
