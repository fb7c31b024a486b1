# First-follower commits and the commit set

## Problem

With one follower down, a restart of the primary stopped the group until that follower returned, although the two running members had
every write. The restarted member may have an old disk, and the remaining follower cannot know that the absent one acknowledged nothing more.

A commit also waited for one designated follower, so its stall cost at least the 20 ms after which the roles swapped.

## Options

| Option | Result |
|---|---|
| Trust a restarted member's disk | Loses writes with one restored volume |
| Store the counted followers at the coordinator | Puts a metadata write between a follower's failure and the next commit |
| Log the exclusion in the group | Chosen. Commits never wait for it, and the remaining follower's own log is the proof |

## Details

- The exclusion is in no state file or snapshot. Only a verified member's exclusion counts, and such a member has had a session in its
  current process, whose first reply tells the exclusion. Reporting none is always safe.
- A follower at first took every exclusion that it received for one of the current term. One that caught up across a change of term then
  reported an ended exclusion, and was appointed without acknowledged writes. One of 2,000 seeds showed it, and a script then did so with
  restarts alone. The follower now compares the entry's term.
- The primary excludes nobody while no coordinator answers. Otherwise the failure of the other follower would stop a group that has two
  running members, since undoing the exclusion then needs a new term.
- The appointed term costs one more metadata write in each failover and switchover.
- The asynchronous follower used to delay each sync by 8 ms to save CPU. Both now sync at once; that cost has not been measured.
- The published roles only place reads. Each swap is a metadata write and a message to every router, so a second swap within a second
  needs a lag of 60 ms.

## Results

On real processes on a loaded machine, the restarted primary was verified under its successor 151 ms after its join request (one run).
The simulator's faults are often shorter than the 2 s before an exclusion, so 2,000 seeds were also run with 143 ms. None failed.
