# Controllers that had been replaced took the records back

Date: 2027-01-10. Status: fixed, before any release.

**Found by** [an independent check](../../measurements/check-of-the-records-in-the-store.md). A cluster was paused, and its controllers were started elsewhere on empty disks, with new workers. Then the first woke.
The counters failed on both sides, since every copy of a checkpoint was gone.

**Cause.** The fence compared only clusters' ids. Each side found later records than its own, and imported them. A leader also adopted whatever generation its cluster had in the store. So within 5 s both imported at once, under the same generation and term, and used one job's directory.

**Fix.** Controllers whose disks are intact, and who find their cluster in a generation that they never began, wait for `tessera accept-records`. They do not halt for good, since disks that were put back look the same.
An import confirms its leadership before it begins a generation, or a deposed leader could make its successor wait. See `RecordsInStoreTest.controllersThatOthersHaveReplacedWaitForAnOperator`.

Two sets that imported at once still shared a generation, until [owners got a claim](store-is-put-back-under-replaced-controllers.md).
