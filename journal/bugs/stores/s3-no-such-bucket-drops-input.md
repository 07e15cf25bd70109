# One "NoSuchBucket" in a listing left out input

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `s3-no-such-bucket-drops-input`. A store listed a directory of the input, and then answered the listing of a child with `NoSuchBucket`. The job left that child out, and exited with 0.

**Cause.** That answer was always taken to mean that nothing is there.

**Fix.** Once a process has listed anything in a bucket, that answer to a listing is a failure of the store. Before then it was still believed, until [another fix](s3-first-no-such-bucket-passes-for-empty.md).

**Test.** `S3FilesTest.bucketThatIsDeniedNeverPassesForEmpty`.

**Cost.** A bucket that is really deleted looks like a failing store.

**Affected.** Results of jobs whose store gave that answer wrongly may lack some input.
