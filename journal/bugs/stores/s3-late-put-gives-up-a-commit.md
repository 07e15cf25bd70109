# On S3, a very late request could have a commit given up

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. The PUT that made `_bin/tombstone` at a job's start was sent again if it timed out. If the first was carried out only after the commit had deleted the bin, the bin was back.
If the commit was then interrupted with some parts moved, as by a change of leader, the job failed with "was changed during the commit". The output had lost its old parts, and had no `_SUCCESS`.
A bin that is back also lets a deposed leader's late removals through.

**Cause.** The protocol needs a bin that is never made twice, and a PUT can be. `OutputDirectory` took a bin beside a missing staged file to mean that somebody had removed that file.

**Fix.** The tombstone is made by a multipart upload, which ends only once, so no late request brings it back. Should a store do so all the same, the commit goes by [the moved parts' versions and checksums](../output/parts-known-only-by-name-and-length.md), and deletes the bin again.

**Test.** `S3FilesTest.binDoesNotComeBackIfTheRequestsThatMadeItAreCarriedOutAgain` and `commitCanBeFinishedAfterALatePutHasMadeItsBinAgain`.

**Cost.** Two more requests at the start of each job that writes to S3; not measured. Every such job now needs multipart uploads, as one with a part of over 8 MiB did before.

**Affected.** Only a job that failed with that message. Run it again.
