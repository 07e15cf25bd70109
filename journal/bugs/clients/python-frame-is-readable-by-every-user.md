# A staged frame was readable by every user

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** It lay in the temporary directory with the mode 644. It was also removed after `OutcomeUnknown`, though its job might run, and `attach` refused frames.

**Cause.** pyarrow made the file under the umask, with a random name.

**Fix.** There its mode is 600. A directory that the user names keeps the umask, since the cluster may run as someone else. The name is a hash of the job and the content, and the file stays after an unknown outcome. At first a late `cancel` removed the file under the next job of the name; now it leaves it.

**Test.** `test_a_job_on_a_frame_can_be_attached_to_and_its_file_is_private`, seen to fail without the fix.

**Cost.** The compressed frame is held in memory once. A cluster of another user needs `staging`.

**On HDFS and S3** a frame has the permissions of its place, as a job's output does. By reading, that is no bug: nothing is staged there unless the user names the place, S3 goes by the bucket's policy, and on HDFS the cluster may run as another user. The manual says to name a place that others cannot read.
