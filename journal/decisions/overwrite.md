# `--overwrite` removes only what a job wrote

Date: 2027-01-05. Status: standing.

`--overwrite` emptied its directory, after a search for things that it must not delete. An hour of misuse found four ways past that search: a backup that appears while
the job runs, a checkpoint directory with a short name, an output inside a backup, and a directory that holds the cluster itself. A longer list would have had a fifth.

So the rule is now a list of what may go. Three choices were open:

- **How to know a job's own files**, such as `centroids.fvecs`, which may have any name. `_SUCCESS` lists every file. That also lets `--attach` notice a missing part.
  Earlier markers list nothing, so such an output is refused once, and we prefer that to guessing.
- **How wide "a part" is.** `part-*` would take `part-list.csv`, and the `part-aa` that `split` makes. A part has five digits and only known extensions.
  Subdirectories are refused, though Spark's partitioned output has them: that is where backups and clusters were lost.
- **A part that appears while the job runs.** Removing it loses another program's work, and leaving it puts a foreign part under our `_SUCCESS`. The job fails, and can be resumed.
  The claim keeps the names that it found in a file in its staging directory, so the stored record is unchanged. A job that took over another's claim must still
  replace what that one published late, since it may have revoked it halfway.

The same rule now holds wherever a directory is deleted. Checkpoint and backup directories lose only files with the names of saved files, `package` removes the files that it listed,
and a controller removes only a cluster directory that is marked as a throwaway one. Staging directories, on YARN too, and temporary clusters are still deleted whole:
Tessera makes them under unique names.
