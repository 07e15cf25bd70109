# Lines with more fields than the header were read in the wrong columns

Date: 2027-01-06. Status: fixed.

A tester of the clients and connectors found it. Under a header of two names, the parser for numeric ids took a third field for a weight. R
writes a row number first and gives it no name, so that became the source (`record-wider-than-header-shifts-columns`).

Such a line is now a bad record, as the documents say and as it was with text ids. `ColumnsAndCsvTest` shows it. A file with weights must
name them in its header.

Results from such files are of another graph, unless the unnamed field was the weight.
