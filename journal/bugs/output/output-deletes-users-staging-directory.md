# A user's directory named `_staging-20270105` was deleted

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `output-deletes-users-staging-directory`.

**Cause.** Any directory named `_staging-` and hexadecimal digits was taken for a dead job's claim.

**Fix.** A claim must have a number that Tessera can make, of 13 to 16 digits, and hold an owner entry, a bin, or nothing but files with staged names. Anything else is content, and is refused or left alone.

**Test.** `OutputDirectoryTest.aUsersDirectoryThatIsNamedAsStagingIsNeverRemoved`.

**Cost.** Each look at an output lists its claims too; not measured.

**Affected.** Such a directory directly in a job's `--output` was deleted at the commit.

**Mended after testing.** A tester of this fix found that `batch-20270105120000` still passed for a staged name (`timestamped-staging-directory-is-deleted`). Such a name must now be a file's, and end in what can be an epoch (`OutputDirectoryTest.aTimeInANameDoesNotPassForAnEpoch`).
