# Days that pandas partitions added up

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. So did Airflow's run ids, `y=/m=/d=` and `2027-W01`.

**Cause.** Whatever was not recognised as a time passed for a part.

**Fix.** Files of a path that names no day are refused if they differ in anything that looks like a date. The spellings of pandas and Airflow are days.

**Test.** The case of this name, and rows of the three tests of changes in `AskedForTest`. Only the case was seen to fail without the fix.

**Cost.** Such paths need a `--changes` for each batch.
