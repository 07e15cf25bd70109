# One file counted twice if one of its two stores rounded times

Date: 2027-01-09. Status: fixed.

**Found** by reading the code.

**Cause.** Files in two stores were compared only if their times agreed to the millisecond.

**Fix.** A whole second matches any time within it.

**Test.** `DistinctFilesTest.filesOnTwoDevicesAreOneOnlyIfTheirBytesAgreeToo`, seen to fail without the fix.

**Cost.** None.
