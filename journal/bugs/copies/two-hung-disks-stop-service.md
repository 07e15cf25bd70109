# Two hung disks stopped a serving job

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `two-hung-disks-stop-service`. With two of six disks hung, nothing was acknowledged, and `status` gave no reason.

**Cause.** Time counted against a holder only while half of a file's holders had answered. A hung holder was also never replaced by one that would leave the file on fewer racks, and a writer that met a full disk waited without end for a hung one.

**Fix.** A holder that has answered nothing for 3 s, plus the time that its bytes would take at 25 MB/s, is stuck, whatever the others do. Any holder that is not stuck may replace it. A hung `--checkpoints` is named in `status` too.

**Tests.** `CopiesTest.hungDisksThatHoldTheSameFilesDoNotStopAJob` and `hungDiskThatIsAloneInItsRackDoesNotStopAJob`.

**Cost.** When all disks stall for 3 s, extra copies are sent. Not measured. No earlier result is affected.
