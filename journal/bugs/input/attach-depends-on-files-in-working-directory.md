# `--attach` guessed which arguments are relative paths

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `attach-depends-on-files-in-working-directory`.

**Cause.** It took any value that named a file in either working directory for a path. So a retry could run a job again, and could also attach to a job with another relative input that had since been removed.

**Fix.** Admission records whether the job asked for any relative location, and `--attach` uses that. For a job that an earlier release admitted it still guesses, from the first directory alone.

**Test.** `ExitStatusIT.attachFindsItsJobFromAnyDirectoryAndFailsOnceItsTableIsLost`.

**Cost.** It shares the new entry of [resume-replaces-later-jobs-output](../output/resume-replaces-later-jobs-output.md).

**Affected.** A retry from another directory may have run its job twice, or not at all.
