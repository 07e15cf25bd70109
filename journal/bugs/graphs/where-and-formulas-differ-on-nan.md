# `--where` on columns and formulas differed on NaN

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be. `p IS NULL` chose none of the vertices whose `p` was NaN, `coalesce` left it, `least` ignored it, and a division by 0 failed the job. Formulas did otherwise in each case.
The condition was computed by the rules for records.

On a graph's columns it now takes what null and 0 give from the formulas' own `Arithmetic`. Records keep SQL's rules. `VertexConditionsTest.conditionIsTrueWhereTheSameFormulaIs` shows it.
