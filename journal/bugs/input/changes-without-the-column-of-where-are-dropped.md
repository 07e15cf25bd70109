# Changes without the column of --where were dropped

Date: 2027-01-09. Status: fixed.

**Found** as a lead of an independent check of the clients, and confirmed by a test. Beside an `--input` that had the column, they changed nothing.

**Cause.** Any of a job's files vouched for a column.

**Fix.** Each path is checked alone. It is refused if it has the links, but lacks all the columns of a part of the condition, which is then null. Checking each day of a path would refuse tables that have gained a column.

**Test.** `LinkRulesTest.changesThatLackTheColumnOfAConditionAreNotDroppedWhole`, seen to fail without the fix.

**Cost.** The driver reads each path until it has seen the columns, and all of a path of JSON that lacks one.
