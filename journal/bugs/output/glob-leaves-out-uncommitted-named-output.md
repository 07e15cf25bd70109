# A glob left out an unfinished output, or was refused for the job's own

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the connectors. In `glob-leaves-out-uncommitted-named-output`, `days/*/links-*` left out a day whose job was still running, with exit 0.
In `glob-with-written-out-name-skips-uncommitted-day`, `crawl/*/lang=en/*.txt` left out one that Spark was writing.
In `tsv-glob-is-refused-for-the-jobs-own-output`, `--input 'data/*/*.tsv' --output data/ranks` was refused.

**Cause.** [An earlier fix](glob-is-refused-for-the-jobs-own-output.md) guessed from a glob's spelling whether it could match what a job had staged. A job may write files of any name. And where a part of the glob had no wildcard and matched nothing, the directory was not checked at all.

**Fix.** The guess is gone. A directory that a glob searches is refused if it has uncommitted output, whatever is looked for there. If nothing matches, there are two exceptions: the job's own output, known by its claim,
and a Tessera job's output where the glob looks for a directory, since that has none.

**Test.** `ListingTest.globIsRefusedForAnotherJobsStagedOutputThoughItMatchesNothingThere`, `globIsRefusedIfSparkMayYetCommitADirectoryThatItNames` and `OutputOwnershipTest.aGlobThatSearchesTheJobsOwnOutputIsNotRefused`.

**Cost.** A job cannot start while another writes its first output to a directory that the glob searches, even if nothing there will match.

**Affected.** A job whose glob searched an unfinished output may have run without it.
