# A declared restore kept a directory that the operator had not restored

An independent tester of the restore omitted one member's directory, and got all 40 values from after the backup. It took a backup of
0.1.0, or one earlier start with a fast clock.

## Cause

Later directories were recognized by the terms between the last appointment and the clock. That range was not stored without an
appointment, and was empty while the term was ahead of the clock.

## Fix

`cluster restore` abandons every term above the backup's, whatever the clock says. The group's next appointment bounds that range, and
the recovery waits for each running member until then. A term that is ahead of the clock also advances by that difference.

## Cost

None in speed or format. The two tests of `AbandonedHistoryTest` that call `assertDeclaredRestoreRefusesLaterDirectory` show it.
