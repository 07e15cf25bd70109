# A renamed single target wiped links

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. JSON changes with `to` in place of `dst` emptied their pages.

**Cause.** Only another list counted as a sign of renaming.

**Fix.** If the job's other files have single targets, any member that nothing reads counts.

**Test.** `LinkRulesTest.changesWhoseSingleTargetHasAnotherNameWipeNoLinks`, seen to fail without the fix.

**Cost.** Such a batch of only failed fetches, with unread members, needs the column as null in one record.
