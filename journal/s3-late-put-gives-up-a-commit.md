# On S3, a very late request can have a commit given up

Date: 2027-01-06. Status: open.

**Found by** a developer, by reading the code. The PUT that makes `_bin/tombstone` at a job's start is sent again if it times out. If the first is carried out only after the commit has deleted the bin, the bin is back.
If the commit is then interrupted with some parts moved, as by a change of leader, the job fails with "was changed during the commit". The output has lost its old parts, and has no `_SUCCESS`.

**Cause.** `OutputDirectory.canFinish` takes a bin beside a missing staged file to mean that somebody removed that file before the commit began.

**Considered, but not tried.** Going by the moved parts alone. Where [their versions are not known](parts-known-only-by-name-and-length.md), an old part could then pass for a removed new one, which is worse than a failure.
A bin that is back also lets a deposed leader's late removals through, so a fix should keep it from coming back.

**Test.** `S3FilesTest.commitCanBeFinishedAfterALatePutHasMadeItsBinAgain`, which is expected to fail.

**Affected.** Only a job that failed with that message. Run it again.
