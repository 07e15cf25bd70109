# A leader without the mount made the job's checkpoint directory on its own disk

Date: 2027-01-06. Status: fixed.

**Who found it.** A developer, by reading the code. A tester of the fixes then showed it.

**How it showed.** A job with `--checkpoints` was started, resumed or restored under a leader that lacked that mount. The leader made the job's directory under the empty mount point.
On that machine the directory then passed for the shared one. A worker there could write checkpoints to the local disk, and the leader found them. Updates were acknowledged, and then lost with that one disk (`leader-makes-checkpoint-directory-under-missing-mount`).

**The cause.** The leader asked the workers about a missing mount only if it failed to make the directory.

**The fix.** It asks first, and waits if they see files where it sees none. The directory of a serving job that has a checkpoint is never made again: `resume` says to mount it or put it back.
The first version refused a job that had never saved anything too, as a tester of it showed (`unsaved-serving-job-cannot-be-resumed`).

**The tests.** The two in `CopiesTest` whose names end in `UnderAnEmptyMountPoint`, and `servingJobThatNeverSavedIsResumedWithoutItsDirectory`.

**The cost.** Such a job is not admitted until the leader has the mount. A new job cannot tell a missing mount from a store that is still empty.

**Earlier data.** Look for a job's directory under the mount point of any controller that has led without the mount, and remove it once the job runs from the shared one.
