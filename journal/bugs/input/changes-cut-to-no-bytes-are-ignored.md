# Files that only seemed empty were taken for no data

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. A compressed or Parquet file of no bytes counted as "no changes"
(`changes-cut-to-no-bytes-are-ignored`), because `GraphFiles` judged by sizes before the usual checks. A pipe or `/dev/stdin` has the size
0, and was read as an empty file anywhere (`pipe-as-input-is-read-as-empty`).

Empty changes now pass through the same checks as any input. The local store marks pipes, devices and the names of a process's own streams
as unreadable, and an input with one is refused. `/dev/null` is still an empty file. `GraphFilesTest` and `ListingTest` show it. There is no
cost.

Results and saved graphs lack the changes, removals or edges that were given in these ways.
