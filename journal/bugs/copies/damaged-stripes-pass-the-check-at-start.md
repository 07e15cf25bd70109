# Damaged stripes passed the check at start

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** `status` said that two disks could be lost, and the loss of two destroyed the checkpoint.

**The cause.** Stripes have no recorded checksums, and were checked only for their length.

**The fix.** Each holder reports its stripe's checksum. The holder of the full copy, which is checked against the manifest, reports what they should be. Recording them instead would have left older files unchecked.

**The test.** `StripesTest.corruptStripesOfTheRightLengthAreReplacedAndSoundOnesAreNot`, which failed without the fix.

**The cost.** A check reads every stripe, and the full copy twice.
