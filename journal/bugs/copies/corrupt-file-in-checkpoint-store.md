# A serving job built on a corrupt file in `--checkpoints`

Date: 2027-01-06. Status: fixed.

A developer found it, by reading the code. Workers check the files on their own disks, but nobody read those in `--checkpoints` before a restore. A serving job could acknowledge updates for weeks on top of a corrupt one, although its memory had the data. The next fault then lost them.

**Fix.** While a serving job runs, the leader reads its files there in turn, and compares them with their checksums (`SharedFiles`). A file that is corrupt, or that cannot be read while the store answers, counts as lost, so the job saves its contents again. [Each checkpoint](update-on-top-of-just-deleted-file-is-lost.md) also checks the lengths.
Bytes that change in place are found only when the scrub comes to them: the store has the one copy, and must keep it.

**Test.** `CopiesTest.servingJobSavesAgainWhatWasInACorruptFileOfItsCheckpointStore`.

**Cost.** The leader reads up to one file, and 4 MB, a second for each such job. A pass over 100 GB takes seven hours.

**Earlier data.** No wrong answer was given, since a restore checks every byte.
