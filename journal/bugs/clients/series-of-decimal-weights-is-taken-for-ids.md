# Decimal weights were taken for ids

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** The values of a series of objects or categories became the seeds.

**Cause.** Only numpy's numbers counted as numbers.

**Fix.** The values' type is inferred.

**Test.** `test_weights_of_any_type_and_name_count`, seen to fail without the fix.

**Cost.** None.
