# A comparison of two columns dropped changes that lacked one

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. With `--where 'status > dst'`, changes without `status` changed nothing.

**Cause.** [The check](changes-without-the-column-of-where-are-dropped.md) saw only those parts of a condition that lacked all their columns.

**Fix.** It follows a null through the operators, and refuses a path for which the condition cannot hold.

**Test.** `LinkRulesTest.changesThatLackOneColumnOfAComparisonAreNotDroppedWhole`, seen to fail without the fix.

**Cost.** None.
