# An upgrade failed a serving job for its own options

Date: 2027-01-09. Status: fixed.

**Who found it.** A developer, by reading the code.

**How it showed.** A job of 0.1.0 with a `--graph` of its own failed after the upgrade.

**The cause.** Tessera has since taken that name and others, and read their values as its own.

**The fix.** Tessera reads those options through `AddedOptions`, which has none for a job from 0.1.0. The job's record and its backups keep that fact.

**The test.** The case of this name, which failed without the fix.

**The cost.** None.
