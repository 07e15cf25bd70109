# A job stayed stuck although a hung disk had recovered

Date: 2027-01-06. Status: fixed.

A tester of the core found it: `recovered-disk-does-not-unblock-service`. Two of four workers' disks hung, and one recovered. Three disks then accepted writes, but a serving job acknowledged nothing for as long as the other hung. Publishing a table could wait in the same way.

**Cause.** One attempt to write a file never gives a holder a second upload, since both would be the same file. The recovered disk had already had one, which had gone to the only spare. Only striped files ever began a new attempt.

**Fix.** A file whose copy is held up by a hung disk begins again once a new attempt could do without that disk (`CheckpointWriter.replace`).

**Tests.** `CopiesTest.servingJobGoesOnWhenTheThirdDiskRecoversBesideOneThatStillHangs`, and its counterpart for publishing.

**Cost.** That file is written once more; not measured. Nothing was lost, and no format changed.
