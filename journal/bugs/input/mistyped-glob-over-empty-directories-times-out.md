# A mistyped glob over many empty directories timed out

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for mounts within an input](../mounts/mount-within-input-is-left-out.md), which caused it.

**How it showed.** A glob searched thousands of empty directories and matched nothing. The job timed out, where it should have been refused as bad input.

**The cause.** Admission asked the workers about each directory in turn.

**The fix.** It asks once, with the whole glob. Only if they find data does it ask about up to 20 parts, to name the missing mount.

**The test.** `JobFateTest.mistypedGlobOverManyEmptyDirectoriesIsRefusedSoon`.

**The cost.** Up to nine workers expand a glob that matches nothing. The request that asks them has a new field.
