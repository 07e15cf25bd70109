# Commands exited with 0 although their standard output had failed

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `table-top-ignores-failed-write`.

**Cause.** `System.out` keeps its errors to itself.

**Fix.** Every command asks it at the end, and exits with 1 if a write failed.

**Test.** `ExitStatusIT.rowsThatCannotBeWrittenFailTheCommand`.

**Cost.** A command whose reader stops early, as `head` does, now exits with 1.

**Affected.** Output that was redirected to a full disk may be incomplete.
