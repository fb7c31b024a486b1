# Transactions on several slots

**Problem.** Giving an item to a player of another shard took a 159-line escrow. An earlier two-phase commit, which is not in the history, needed 2.4 to 2.7 times a
purchase's latency and ten times its CPU. The targets are 2.5 and 6. [The manual](../docs/internals/transactions.md) has the protocol.

## Choices

Only the chosen options were built, so the gain of each alone is unmeasured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is a lock? | A prefix of the head's header | A row of its own costs every command a lookup |
| How is an intent found? | Each replica keeps the whole table in memory | The record cache cannot prove absence, so each prepare command would read the store on a worker |
| When is a decision deleted? | In batches, after up to 1 s | At once: a fourth entry for each trade |
| What does a repeated prepare command reply? | It ends the attempt | The stored vote would enlarge every intent |
| Which reads wait? | Those that must see the lock's sequence | All: a key that is always locked again would starve them |
| What stops a deposed primary from confirming a resolution? | It must commit an entry | The prepare sequence as a token: a forced recovery can refuse the token of a kept intent, whose keys would stay locked |
| What does `backup restore --tag` do at a time inside a trade? | It refuses | Ignoring the lock was built first, and restored the home's half alone |

## What failed

| Symptom | Cause | Change |
|---|---|---|
| 200 opposed trades on two keys did not finish in 60 simulated seconds | First guess: the wait queue evicted decisions. Serving them first was not enough. A decision with a permanent ID looks that up on a worker, and the next prepare command locked the key during each lookup. | A write that has been blocked holds its hash tag during the lookup, and a release dispatches its waiters at once |
| A few trades stalled for 8 s in an otherwise idle cluster, and one failed | Most likely an abandoned intent, whose timeout had grown by a quarter with each conflict | It grows only after a report has aborted the attempt. The slowest trade of the next three runs took 2.2 s. |
| A token read got a floor that its shard never reaches | The home's sequence was recorded for all slots after a timeout | Only for the first slot |

## Measurements

`bench trades --players 30000 --duration 5s --rate 500 --moves`, with two groups. All ten processes and the generator shared four cores of a host whose load average was 90 to 140.
Run 1 had phases of 6 s, and preceded the change of the timeout.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Median purchase; trade (ms) | 2.3; 4.6 | 6.4; 17.1 | 6.0; 16.0 | 4.2; 9.9 |
| Their ratio | 2.01 | 2.68 | 2.69 | 2.39 |
| CPU of a trade / purchase | 4.63 | 3.99 | 2.75 | 2.85 |
| CPU of the mix with 5% trades / without | 0.89 | 0.73 | 0.70 | 0.73 |
| 200 players, bank as the home: trades/s; slowest (ms) | 8,527; 106 | 5,123; 113 | 4,165; 224 | 4,603; 122 |
| Bank as a participant | 290; 925 | 152; 1,548 | 107; 2,181 | 124; 1,860 |
| Slowest purchase; trade during moves (ms) | 87; 136 | 112; 117 | 105; 167 | 131; 118 |

Gold and items were conserved in every run. The latency target was missed in two. **The CPU ratios prove nothing:** trades cannot make the mix cheaper, so the processes
were still warming up, which favors each later phase. They need idle cores and longer phases.

Not measured: MongoDB's transactions, and the cost for a cluster without trades against the preceding commit.
