# An upgrade stranded a serving job on text ids

Date: 2027-01-06. Status: fixed.

Found by a tester of the operator's tools, in the case `upgrade-strands-serving-job-on-text-ids`. After an upgrade from release
0.1.0, a job with a graph of text ids or of numbered names failed with "run the job again", and so did every restore of its
backups. A serving job cannot be run again. The new loader did not translate what the old one had recorded for such graphs.

Both releases give a name its position among all names as its number, so the record is now translated, as that of a numeric graph
already was: the files are checked against it, the dictionary is built anew, and the partitions keep their ranges.
`ServingStateTest.firstReleasesBackupOfAJobOnTextIdsIsRestored` restores a backup that the old release wrote.

There is no cost. The data of stranded jobs was kept, and they can now be resumed or restored.
