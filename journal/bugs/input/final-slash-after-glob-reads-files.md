# `*/logs/` also read files named `logs`

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for a final slash on S3](../stores/s3-final-slash-reads-object-beside-directory.md).

**How it showed.** `--input '*/logs/'` read the file `two/logs` as well as the directory `one/logs`, and exited with 0. Also, `plan` did not refuse what `run` refused on S3.

**The cause.** A location keeps its final slash only if its last part has a wildcard.

**The fix.** A new job is refused if such a glob matches a file, and the error says to write `*/logs/*`. `plan` makes the same checks.
Keeping the slash would change the input of serving jobs that are under way, which could then not recover.

**The test.** `ListingTest.finalSlashAfterAPlainNameInAGlobReadsNoFile`.

**The cost.** Such a glob is expanded once more when the job is submitted.
