# Reads from Python cost a failed job its checkpoint

Date: 2027-01-09. Status: fixed.

**Found** by reading the manual. The cluster remembers 50 stopped jobs, and each `top` or `to_pandas` was one.

**Cause.** Each export had a new name.

**Fix.** A process's exports take the names of its earlier ones, and so replace only those.

**Test.** Python's `test_columns_are_computed_listed_and_dropped`, seen to fail without the fix.

**Cost.** `last_job` of an earlier read is gone after the next one. Fifty other jobs still push a failed one out.
