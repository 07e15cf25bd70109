# A disk that failed under a live worker was never repaired

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `dead-disk-is-never-repaired` and `dead-disk-copies-never-made-again`. A disk gave I/O errors while its worker ran on. Nothing was copied, `table list` still said three copies, and two more lost disks destroyed the data.

**Cause.** The sweep that reports missing files threw at its first error, and so reported nothing. A check that failed left a copy "suspected", which still counted.

**Fix.** A worker that cannot list its disk, or whose sweep has hung for a minute, says so in every heartbeat. None of its copies counts meanwhile, and `status` names it. Each sweep also reads one byte of one file, since a listing can come from memory; if that fails it tries them all. A failed delete no longer hides a missing file, reports beyond the first 256 take turns, and a check that fails in any way makes the copy bad. A holder also reports a copy on which a lookup failed, which a kernel's lookups used to pass over in silence. `CopyCount` now holds the rule for counting.

**Tests.** `CopiesTest.copiesOnADiskThatFailsUnderALiveWorkerAreMadeAgain`, `corruptCopyThatOnlyAKernelHasMetIsRepaired` and `copiesOnADeadDiskAreNotListedAndStatusNamesIt`. The simulator's seeds from 17,000,000,000 have disks that die, hang or lose files.

**Cost.** At most one small read a second on each worker; not measured. A disk that only stalled for a minute has its files copied elsewhere.

**Earlier data.** If a worker's disk has failed, files may have had two copies since. They are repaired when this build starts.
