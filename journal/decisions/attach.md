# What `--attach` may call a success

Date: 2027-01-08. Status: in use. The tables that a job reads [are now checked too](reads-and-writes.md).

## The problem

A scheduler repeated a day's task after its input was repaired. `--attach` printed the old "Done", and exited with 0. It did the same after a backfill had replaced the table.

## Options

| Option | Why not, or why |
|---|---|
| Run the job again if anything has changed | A late retry of yesterday's task would replace today's ranks |
| Compare the input's content | It would read the whole input, which is most of the job |
| Let the client list the input | It may lack the mount, or the credentials, and the Python and Java clients have no stores |
| **The leader lists it again, and compares a hash of names, sizes and versions** | Chosen. The job's one listing is recorded anyway. A file that was only touched counts as changed, which errs towards exit status 1 |

The result is in place if `_SUCCESS` names the job's claim and its files have their lengths, and if the table's latest version is the job's own. A store that fails gives an error, and never either answer, so `--rerun` cannot replace a result because of an outage.

`--rerun` adds `--overwrite`, since the job's own earlier output is in the way. A later `--attach` without that option still finds the job.

A serving job is not checked: it has no result, and running it again would lose its updates. Nor are the published tables that a job reads, or a `--start` that is its own output, since a nightly job replaces those itself.

## What is left

The cluster remembers 50 stopped jobs, and a hash of the commands of 1,000 finished ones before those, which `--attach` refuses. An older job is submitted anew.
