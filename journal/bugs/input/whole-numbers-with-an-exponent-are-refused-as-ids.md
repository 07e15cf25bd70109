# Whole numbers with an exponent were refused as ids

Date: 2027-01-10. Status: fixed.

**Found** by an independent check of 20e4c8be. NumPy's `7.000000000000000000e+00` and R's `1e+05` were bad records.

**Cause.** The parser of ids knew only digits and `.0`.

**Fix.** It takes any whole value below 2^53, unless the spelling shows that digits may have been rounded away, as in a spreadsheet's `1.23457E+11`.

**Cost.** None.

**Test.** The row of this name in `jobs/src/test/input/binding.rows`, and the case of this name.
