# A job's own output with a space in an id was refused as seeds

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. An export of pages was refused with "expected a weight", and one with weights with "expected 3 fields".

**Cause.** The tab that the writer puts after a lone id with a space passed for a null weight. A second try as sets gave `--comment`, which replaces the output's dialect.

**Fix.** That tab ends no field, and the second try is made only if a comment ended the first.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
