# A copy of a local cluster did not start after a coordinator had lost its disk

An independent model tester of the operator's tools found it. The copy's coordinators exited, and advised `--adopt-coordinators`, which
`cluster up` had been given.

`cluster up` did only half of what that option does in a process: it replaced the recorded addresses, and kept the stored ensemble. That
file is ignored until a coordinator has been restored or replaced. The command now calls the same adoption as a process does, at no cost.

`RestoreTest.copyStartsAfterACoordinatorHasLostItsDisk` shows it.
