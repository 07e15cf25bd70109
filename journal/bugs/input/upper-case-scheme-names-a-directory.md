# `S3://bucket/x` named a local directory

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the connectors.

**How it showed.** A job with `--output S3://bucket/x` succeeded, and wrote to a directory `S3:` under the working directory.

**The cause.** Only a scheme in lower case made a location a URI. Anything else was a path.

**The fix.** A path that begins like a scheme is refused. A tester then found that [the Java client](../mounts/java-file-uri-skips-mount-checks.md) had got the same bug, and that `webhdfs:/x` has it too (`java-checkpoints-uri-becomes-local-directory`).

**The test.** `LocationsTest.schemeInUpperCaseIsNotTakenForADirectory` and `JobRequestTest.misspeltStoreIsNotTakenForADirectory`.

**The cost.** A job that is under way with such a location fails after the upgrade.
