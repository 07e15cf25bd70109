# kmeans read pandas' header as a vector

Date: 2027-01-09. Status: fixed. The rule below was replaced by [a refusal with an option](../../decisions/stated-vectors.md), which leaves nothing open.

**Found by** an independent check of the clients. Without `--header`, `0,1,2` was a point.

**Cause.** It is all numbers.

**Fix.** A first line whose numbers are `0,1,2` and so on needs `--header`, also beside an index or a label. The first fix took any `--columns` to mean that the line is a vector, but users give that option to choose columns.

**What is left.** Above vectors of up to four whole numbers the line is refused only if two or more follow, and none of the next 63 has only single digits. `0,1`, `1,0`, `1,1` is a grid as well as an export, so nothing can tell. `numberedHeaderAboveShortVectorsOfDigitsIsNoVector` shows it.

**Test.** `ExportedFilesTest.numbersThatPandasGivesColumnsAreNoVector` and `numberedHeaderIsRefusedWhateverColumnsAreChosen`.

**Cost.** A real first vector of that form must be written `0,1.0,2`.
