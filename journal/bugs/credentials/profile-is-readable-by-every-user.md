# Every user of a machine could read the recording of `profile`

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, once. The file, which holds only stacks, had the mode 644 in the temporary directory while it was read.

**Cause.** The file was made private, but the JVM's recorder replaces it.

**Fix.** It lies in a private directory.

**Test.** `WatchingIT.profileShowsTheJobsOwnCode` runs the new path, and `FlightRecordingTest` checks the mode. That was seen to fail with a directory that others can read.
