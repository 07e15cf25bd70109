# `--into` saved a column under a name that formulas reserve

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `into-saves-a-column-under-a-built-in-name`. `--into out` with a field `degree` saved `out_degree`, for which every formula read the built-in value. Only the names as given were checked.

The final names are now checked too: when the job is declared if its output has declared its fields, and in any case at its first line. `KeptGraphsTest.columnOfAFieldCannotGetANameThatFormulasReserve` shows it.
