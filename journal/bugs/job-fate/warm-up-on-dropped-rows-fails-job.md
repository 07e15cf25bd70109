# A warm-up read rows that the load had deleted

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. After two or three deaths in a first load with `--store`, the job failed with "the local file has been deleted".

**Cause.** A newcomer without partitions drafts spare rows beside the steps. A step that dropped those rows, or moved them to the disk, stopped only the load's own tasks first.

**Fix.** `StageRunner.readBesideSteps` pins the files. A drop forgets the results at once, and the last reader closes the files. `makeWay` leaves pinned files where they are. The other readers beside steps, copies for a move and uploads to the store, already hold a lock while they read.

**What failed.** A simulated job with four deaths in its load did not reach the race, so the test drives the table directly.

**Test.** `GraphTableTest.rowsMayBeDroppedWhileAWorkerWithoutPartitionsWarmsUpOnThem`. It was seen to fail without the fix.

**Cost.** A newcomer frees that room when its warm-up ends.
