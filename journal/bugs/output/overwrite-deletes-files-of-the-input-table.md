# `--overwrite` deleted files of the table that the job had read

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `overwrite-deletes-files-of-the-input-table`. The job exited with 0, and the table had lost its rows.

**Cause.** Admission compared the output with the location of each input. A table's log may name files anywhere, as after Iceberg's `add_files` or Delta's shallow clone, and a table that is given by its `_delta_log` or `*.metadata.json` has all its files outside that location.

**Fix.** If the job has `--overwrite` and its output is not empty, `OverwriteCheck` reads the log of each table among its inputs, side inputs and globs included. A file of the present snapshot that lies in the output refuses the job, whatever `--where` says.
The other commands that replace files (`table export`, `graph export`, `generate`) read none.

**Test.** `LakeTablesTest.outputThatHoldsAFileOfTheInputTableIsNotReplaced`, and `TableLogsTest.filesOfATableAreFoundWhereverTheyLieAndWhateverTheirFormat`.

**Cost.** Such a job reads the log once more. With a local Delta table of 200,000 files the command took 3 s longer. Comparing every file by its inode took 8 s, so only those are compared whose name, or whose link's target's name, is in the output.

**Not covered.** Files that only earlier snapshots have, and files that a table gains after the job was submitted.
