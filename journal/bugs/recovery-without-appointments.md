# A forced recovery without the appointments refused kept tokens

The manual admitted it, and a model's review of the records listed it. If one disk survived and the chain of appointments did not reach it,
the recovery kept a tail that might never have committed. It refused the tail's tokens and changed its key versions.

| Why the chain was missing | Result |
|---|---|
| It was cut at 256 appointments | Fixed. Older ones move to archive pages, about 20 bytes for each term. The pages' keys sort first, so an earlier release ignores them. |
| The coordinators were rebuilt, and the group had no new term since | Fixed. The chain begins again at the term of a healthy group. |
| The coordinators lost their disks after the survivor's last term, and so did both other members | Fixed for the commits that a running router has seen. It repeats the last commit of a lost primary with each subscription, and the survivor commits up to there if its log ends in that term. |
| The routers have restarted too | No fix is possible |

In the last case, take a primary that logs a write and is then cut off. In one history a follower stored the write, and it was
acknowledged. In the other the followers began a new term, and acknowledged another write at that sequence. The surviving disk is the
same in both, and so is the client's token. Dropping the tail loses an acknowledged write in the first; accepting the token answers wrongly
in the second. Syncing the commit index before each reply would help only if the primary is the survivor, and would double the latency.

The unproven tail of a restarted survivor began at its last saved state, which in a quiet group could be days old. A member now also saves its
state 10 s after a commit, at the cost of one small file write. That bounds the tail.

The first argument overlooked the routers. Their report proves a commit, but does not raise the commit floor, because a restore may have undone it. It costs a skippable field.

`LostHistoryTest` has the fixed cases, and [unproven-log-tail.md](../unproven-log-tail.md) continues with the last one.
