# Recording what a job reads and writes

Date: 2027-01-09. Status: in use.

## The problem

`resume` and `--attach` guessed a job's results from `--publish`, `--keep` and `--into`, in four places with four rules. Retries replaced newer columns, and `--attach` called lost or outdated results a success.

## Options

| Option | Why not, or why |
|---|---|
| Parse more options | A job can name its graph and columns in code, and can have an option `--publish` of its own |
| Record the declarations, and check at `resume` | Names such as `NAME2` exist only once a line is written |
| Check every job at its commit | Of two jobs that run side by side, the later to finish must win |
| Check only retries, and only at the commit | A retry would compute for hours before it is refused |
| **Record the declarations, and check a retry both at `resume` and at its commit** | Chosen. `JobResults` has the one rule |

"Newer" used to mean written after the job was submitted. Then two failed nights could not be resumed in their order, since Monday's resumed result was written after Tuesday was submitted. Each version now records its job's stamp. A failed job that `--attach` starts afresh with other settings keeps its first stamp, and counts as a retry.
Restored versions and those of earlier formats go by when they were written, which errs towards a refusal. Jobs of earlier formats keep the guess, but their check at the commit is exact.

A job depends only on the columns that it copied from another graph. With all pinned columns, a graph of hosts would be outdated by each later PageRank of the pages.

A job that loses its name now leaves a trace. That needed the jar and the directory in its hash. Otherwise the third build of a jar, or the third night in its own directory, would be refused as a repeat.

## Drops

A repeat of a drop must succeed, and a drop that was overtaken must not. The two look alike if only versions are compared. An id for each request would tell them apart, but an HTTP `DELETE` has none.
So a piece that changes carry over remembers its first version, and a drop succeeds if nothing that its client saw is left. It never drops a part, since a table without its live version would have to make a backfill live.

## What is left

A job older than the last 1,000 that were forgotten is submitted anew. No timings were taken.
