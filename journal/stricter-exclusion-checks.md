# Several fault tests had become weaker

**Found by** an independent model's review of the changes since 48bf49c7.

| Check | Had become | Is now |
|---|---|---|
| A late exclusion | Only withheld the simulated operator | Fails the run, for silent followers too (`TimelyExclusion`) |
| A stopped group | Excused if the last term lacked the exclusion, as after a clean stop | Excused only if no exclusion had committed since the member was last usable, or the metadata was rolled back |
| Its forced recovery | Checked only by clients | Must also keep the whole committed log (`RecoveryKeepsCommits`) |
| `RecoveryWithSnapshotTest` | Forced a recovery after a lost disk | Also has a lost disk without an operator. The forced case asserts the double fault, and then completes the move. |
| `RecoveryFixture` | Accepted an absent group | Requires the group |
| `RecoverySimulation` | Accepted a ready member | Waits for its verification |
| `MoveCopyTest` | Had a constant sync delay | `MoveCopyRateTest` has the former set-up. Random disk outliers failed 1 of 60 seeds, so it runs 20: all must slow down, and 16 must keep their rate before that. |

The second needed a fix of the system: `exclusion-across-terms.md`. Mutants in `exclusion.toml` show the first.
