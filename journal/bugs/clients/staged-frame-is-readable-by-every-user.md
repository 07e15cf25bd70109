# A frame in a `staging` directory was readable by every user

Date: 2027-01-09. Status: fixed.

**Found by** reading the fix for frames in the temporary directory.

**Cause.** The file had the user's umask, because the cluster may run as another user, whom the client does not know.

**Fix.** The file lies in a folder of mode 711. The folder's name is one half of the hash of job and content, and the file's the other, so it takes the job's arguments or the frame itself to find it. Mode 600 would have shut out such a cluster.

**Test.** `test_staged_frame_can_be_read_by_name_but_not_found`, which failed without the fix.

**Cost.** The path has changed, so a job with a frame that an earlier client staged is not the same job to `attach`. On HDFS and S3 pyarrow sets no permissions, and those of the given place apply.
