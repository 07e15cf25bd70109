# Read the store's copy before turning to it

Date: 2027-01-09. Status: standing.

## Problem

Recording the store's manifest lets workers delete the files of the one that it replaces. If the store's files are bad, [that destroys the only good copies](../bugs/stores/resume-from-an-emptied-store-deletes-the-good-copies.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| List the store first | It misses damaged files of the right length |
| Restore from the copy, and record it afterwards | It reads once, but an epoch would no longer [start from the record](one-record-for-an-epoch.md) |
| Record the copy, and keep the old manifest until a restore succeeds | It reads once, but needs a second stored manifest. And a job could go forward again after clients had been told to repeat their calls |
| Have workers compare the copy with its checksums, and then record it | Chosen. It reads twice, and changes no record until it is sure |

A file that fails is tried three times, on different workers if there are any, since one may lack the mount. A verdict counts for 10 s.
A batch job that is about to give its checkpoint up anyway tries the store's copy unread.
