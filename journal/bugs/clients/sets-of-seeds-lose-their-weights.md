# Sets of seeds lost their weights

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** With a column `Weight` or `score`, all weights were 1.

**Cause.** The client added `weight` whenever no column had exactly that name.

**Fix.** The name may have any case, and other columns of numbers are refused.

**Test.** `test_weights_of_any_type_and_name_count`, not run without the fix.

**Cost.** Such a column must be renamed or left out.
