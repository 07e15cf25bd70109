# A backup turned to a later job of the same name

Date: 2027-01-06. Status: fixed.

Found by a tester of the operator's tools, in the case `backup-switches-to-later-job-of-the-name`. When a backup could not read
its files, or the leader changed, it looked the name up again. If the job had been cancelled and another had taken its name, the
backup held that one, and the command exited with 0.

The leader now narrows the request to the job's submission, or to the table, as soon as it arrives, and tells the client, which
starts again only with that request. If the job has gone, the backup fails.
`ServingStateTest.backupDoesNotTurnToALaterJobOfTheSameName` shows it.

Two messages gain a field. A backup that ran while its job was replaced may hold the later job.
