# A glob was refused because of the job's own output

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](../input/glob-matches-other-files.md), as `glob-is-refused-for-the-jobs-own-output`. `--input 'data/*/*.txt' --output data/ranks` exited with 2.

**Cause.** Every directory that a glob searched was refused if it had staged output, and the job had staged its own by then.

**Fix.** Where the glob matches nothing, Tessera's staged output counts only if the glob could match its parts. A glob that could, such as `data/*/*`, is still refused: it would read the output next time.

That guess was wrong both ways, and [has been replaced](glob-leaves-out-uncommitted-named-output.md).

**Test.** `OutputOwnershipTest.aGlobThatSearchesTheJobsOwnOutputIsNotRefused`. **Cost:** none. **Affected:** 13fc7636 did not have it.
