# A restored job read a table of its new jar as empty

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** After `restore --jar`, a table that the old jar had not read at one version had no rows.

**Cause.** A job with recorded inputs got no pins at its admission.

**Fix.** It gets one for each table that its backup has none for.

**Test.** `RestoredCodeTest.tableThatOnlyTheNewJarReadsAtOneVersionIsNotEmpty`, seen to fail without the fix.

**Cost.** None.
