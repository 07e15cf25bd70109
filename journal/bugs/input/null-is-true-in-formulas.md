# Null was true in formulas

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. `if(null, 1, 2)` was 1, and so was `null or 0`. By the code, an `until` of NaN ended the job as converged.

**Cause.** Whatever was not 0 was true, and null is NaN.

**Fix.** `Arithmetic.isTrue` decides for all of them.

**Test.** `IterateTest.nullIsNotTrue`, seen to fail without the fix.

**Cost.** None was measured. `and` and `or` still give 1 or 0, and never null.
