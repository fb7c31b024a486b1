# A repeated `--adopt-coordinators` deleted a coordinator's member list

**Found by** reading the code, and reproduced in a unit test.

**Symptom.** A coordinator kept the option on its command line, and another one was replaced. If `learned-coordinators` was then damaged, or
`--coordinator` was updated, the next start deleted `zookeeper/ensemble`. The coordinator returned to version 0 of the list with its data, in
which it can be refused as replaced, or form a quorum with a replaced one.

**Cause.** The only record of the adoption was in `learned-coordinators`, which a process ignores if it is damaged or belongs to another command line.

**Fix.** The file `adopted-coordinators` is a second record, which counts when the first is unreadable. And an adoption keeps a list that already
has the addresses of the command line. Keeping the list after any damage was rejected: a copy at retired addresses would dial its original.

**Cost.** One more small file while the option is given.

**Test.** `RepeatedAdoptionTest`.
