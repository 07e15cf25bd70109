# A checkpoint was not repaired while its job reloaded

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. Three workers died 3.5 s apart, and each was replaced. No file was copied meanwhile, so the third death destroyed the checkpoint.

**Cause.** Repair waits 10 s for an absent holder. Only the restore ended that wait, and it comes after the reload.

**Fix.** During an epoch, any change of the live workers ends the wait.

**Test.** `MovesTest.checkpointIsRepairedWhileTheInputIsReloaded`. It was seen to fail without the fix.

**Cost.** The copying runs beside the reload, and also for a holder that would have returned within 10 s.
