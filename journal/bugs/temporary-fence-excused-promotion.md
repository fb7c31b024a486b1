# `--allow-temporary-fence` excused a promoted replica

**Found by** an independent model tester of the operator's tools.

**Symptom.** With that option, `import --follow` exited with 0 although a replica had been promoted meanwhile and had acknowledged a write, which the cluster lacked.

**Cause.** `PermanentFence` kept the promotion in one list with the failures that an operator can make up for by fencing the servers, and the option excused the whole list.

**Fix.** A server that has answered as a replica of the source, and no longer does, always fails the import. So does one whose second replication ID is the source's, which a second independent model tester
showed to be needed for a replica that was still synchronizing at the start. Any other one may be an unrelated server behind address translation, and stays the operator's job.

**Test.** `TransferFaultTest.followFailsIfAReplicaIsPromotedBeforeItsEnd` and `followFailsIfAReplicaThatItCouldNotVerifyIsPromoted`.
