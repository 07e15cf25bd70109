# kmeans read pandas' header as a vector

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. Without `--header`, `0,1,2` was a point.

**Cause.** It is all numbers.

**Fix.** Such a file needs `--header` or `--columns`, unless its vectors are up to four whole numbers.

**Test.** `ExportedFilesTest.numbersThatPandasGivesColumnsAreNoVector`.

**Cost.** A real first vector of that form needs `--columns`.
