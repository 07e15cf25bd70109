# A comment stops a job's second input, and the advice does not help

Date: 2027-01-09. Status: open.

**Found by** an independent check of [the fix that caused it](records-with-hash-ids-vanish-without-a-note.md). An input from `FileInput.of` is refused for the line `#Country Code`, which 0.2.0 skipped.

**Cause.** The line may be a comment or a record, so it is refused. The error advises `--comment`, but no option reaches such an input.

**No fix was built.** Undoing the refusal would drop records silently again. A space after the `#`, or `withSyntax`, settles it.

**Test.** The case of this name is expected to fail.
