# A coordinator's slow clock made a restore include later writes

**Found by** a model's review of the backup, and repeated by an independent model tester.

**Symptom.** After the coordinators restarted with clocks two minutes slow, `backup restore --time T` restored a deletion from after T, and reported a time before T.

**Cause.** A point had the elected coordinator's time, and the command took the last point that was dated before T.

**Fix.** Each primary reports the median and the latest of its members' clocks with the cut, and the coordinator clamps its own time between them. In an archive whose times go back around T, as one of 0.3.0 may,
the command refuses, and names the two points. The exact time of a point selects it.

Two proposals were not built. Stopping at the first point after T hides every later point behind one that a fast clock has dated. Never dating a point before its predecessor spreads that time to all later ones,
and still misdates the first point of a slow clock.

**Cost.** Two optional fields in `CutReply`. A wrong clock that never made the times go back needs [another check](constant-clock-error-in-an-old-archive.md).

**Tests.** `ArchivedTimeTest.pointHasTheTimeOfItsCut` and `TagHistoryTest.timeThatAWrongClockHasMadeAmbiguousIsRefused`.
