# Workers exited with 0 after a read had shown what the store lacked

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of [the rule for excused workers](restore-is-confirmed-onto-workers-that-have-left.md).

**How it showed.** All workers of a serving job had notice, and its store hung. Just before their grace ended, a read showed an update that the store lacked. All exited with 0, and the job could go on only by undoing that update.

**The cause.** The rule left out jobs with a store, since their updates wait for it. But reads go ahead of a store that is away.

**The fix.** They do not while some file is on excused workers alone.

**The test.** `ConfirmationTest.readShowsNothingThatOnlyWorkersWhichMayEraseTheirDisksHave`, seen to fail without the fix.

**The cost.** Such reads wait for the store, or for another worker.
