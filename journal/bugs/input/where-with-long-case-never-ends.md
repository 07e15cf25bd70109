# Each branch of a `CASE` doubled the time to check it

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the guards. With 45 branches nothing was ever submitted.

**Cause.** `Values.typeOf` found the type of each operand twice, at every level.

**Fix.** It finds it once. `BETWEEN` and `IN` repeat the value that they test, so nesting them grows in the same way; an expression of over a million operations is refused.

**Test.** `ExpressionTest.firstTrueBranchOfALongCaseCounts`, seen to time out without the fix.

**Cost.** None.
