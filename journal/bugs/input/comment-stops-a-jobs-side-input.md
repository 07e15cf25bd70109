# A comment stopped a job's second input, and the advice did not help

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the fix that caused it](records-with-hash-ids-vanish-without-a-note.md). An input from `FileInput.of` was refused for the line `#Country Code`, which 0.2.0 skipped.

**Cause.** The line may be a comment or a record, so it is refused. The error advised `--comment`, but no option reached such an input.

**Fix.** `--comment '#'` settles that doubt for all of a job's records, and any job with records takes it. It does not change how those files are split: to pass the option on would have given a second input in CSV comments, and `--comment %` would have turned its comments into records.
To skip such a line without the option, even only at the top of a file, would drop records silently again, since ids that start with `#` sort first.

**Test.** `ExportedFilesTest.commentOptionSettlesAnInputThatTakesNoOptions`, seen to fail without the fix, and the case of this name.

**Cost.** Such a job still needs the option, or a space after the `#`. Only the space helps if its `--input` is Parquet or JSON, which refuses the option, or if it reads the file in `Options.inferredTexts`.
