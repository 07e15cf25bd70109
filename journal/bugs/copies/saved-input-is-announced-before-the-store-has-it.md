# A job called its input saved before its store had it

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** The files were deleted after the job's note, and the input was then lost with the workers.

**The cause.** The note followed the checkpoint's record, and not its copy.

**The fix.** It waits until the store's copy has the input, under a later leader too.

**The test.** `ConfirmationTest.inputIsCalledSavedOnlyOnceTheStoreHasIt`, seen to fail without the fix.

**The cost.** The note comes later by one upload.
