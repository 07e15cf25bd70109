# `DELETE` of a graph dropped a later column

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** A column that was saved after the named version went too.

**Cause.** With the base went every column, unchecked.

**Fix.** Such a drop is refused.

**Test.** `RetriesTest.dropOfAGraphIsRefusedIfItHasALaterColumn`, seen to fail without the fix.

**Cost.** HTTP clients must name the greatest version of the graph and its columns.
