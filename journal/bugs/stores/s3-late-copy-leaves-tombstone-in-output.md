# On S3, a late request left a tombstone among the parts

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the clients, in `s3-late-copy-leaves-tombstone-in-output`. The job exited with 0.

**Cause.** An old file is removed by copying a tombstone over it and deleting the copy. A copy that was sent twice could be carried out again after that delete.

**Fix.** Such a copy fails once the bin is gone. So then, before the first new file is moved, the commit looks for objects that hold its own tombstone's text, and deletes each on condition of its tag.

**Test.** `S3FilesTest.tombstoneThatIsCopiedLateIsNoPartOfTheOutput`.

**Cost.** One more listing for each commit on S3; not measured.

**Affected.** An output on S3 may have a small file that `_SUCCESS` does not list, which starts with "being removed by way of". Delete it.
