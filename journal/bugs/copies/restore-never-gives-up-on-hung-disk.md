# A restore never gave up while one disk hung

Date: 2027-01-06. Status: fixed.

Found by a tester of the operator's tools, in the case `restore-never-gives-up-on-hung-disk`. The command counted only polls in a
row that named a problem. A hung copy is a problem for two seconds in every minute, after which the other disks write the file
again, so `--timeout` was never reached.

Progress now means more bytes than ever before, or another file with all its copies. Once there has been none for the timeout, any
problem ends the command. Without a problem it waits, since a large file shows no progress until it is whole; a hung copy becomes
a problem after a minute. `ServingStateTest.restoreGivesUpIfOnlySomeCopiesAreWrittenAgainAndAgain` shows it.

A reply gains a field. A transfer that has been at one file for longer than its timeout now ends at the first fault. No data was
affected.
