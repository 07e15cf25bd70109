# A failed job could not be backed up after its controllers had lost its jar

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `failed-job-cannot-be-backed-up-after-disk-loss`. Only a driver copied a
jar back from `--checkpoints`, and a failed job has no driver, so `backup` gave up for want of the jar.

The leader now does so for every job that may run again, and drivers only wait for the file.
`JarsTest.aFailedJobsJarIsCopiedFromTheCheckpointsToo` shows it. There is no cost, and no data was lost.
