# An emptied store stopped an upgraded job

Date: 2027-01-09. Status: fixed.

**Who found it.** A tester of [confirming after the store](../../decisions/confirming-after-the-store.md), which caused it.

**How it showed.** A serving job from 0.2.0 acknowledged nothing once its store had been emptied.

**The cause.** Its copy's record had no volumes, so the leader did not make the directory again.

**The fix.** They are taken from the job.

**The test.** `ConfirmationTest.emptiedStoreDoesNotStopAJobWhoseCopyWasBegunInFormat9`, which failed without the fix.

**The cost.** None.
