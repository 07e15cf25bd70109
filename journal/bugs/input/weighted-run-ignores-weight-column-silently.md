# Weights that --columns left out got no note

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. With `--columns A,B`, a job that uses weights gave every edge the weight 1 and did not mention
a column named `weight` (`weighted-run-ignores-weight-column-silently`). `ColumnChoice` looked for unused weights only in jobs that use
none.

It now looks in all, and the note says how to name the column. `ColumnsAndCsvTest` shows it. There is no cost, and results are as before:
those of such runs are unweighted.
