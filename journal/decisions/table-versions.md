# Kept versions, rollback and lists in published tables

Date: 2027-01-08. Status: standing.

## The problem

In a trial of a night's ranking, a backfill of the 4th replaced the ranks of the 5th, and only a backup could have brought them back. Backlinks could not be published, because every row needed the same number of fields.

## A rollback is a new number for old files

Readers and the frontier rely on version numbers that only grow. These options were weighed, and none was timed.

| Option | Why, or why not |
|---|---|
| Point the name at the old number | Numbers would fall |
| Copy the files to a new version | It takes as long as a restore, just when bad ranks are live |
| Move the old record to the new number | A job that has pinned the old number would lose its input |
| **A second number for the same record** | One write. The files keep one owner, so repair, drains and `--store` needed no change |

A request names the version that must be live, and the promotion records that. So a repeat gets the first answer, also from a new leader.

"The version before" is not the next lower number: after good, bad, rollback and bad again, that could be a bad one. The versions that have been live form a stack, and the others are set aside.
With one limit for both kinds, three backfills would have pushed out every version to roll back to. The limit belongs to the table, so that a job which omits it deletes nothing.

Three versions are kept by default, which triples a table's disk space. With one, nobody would have a version to go back to on the day that they first need it.

**What failed.** A table that had lost every copy used to be cured by publishing it again. Now its lost version was kept, and a drain of a worker that once held it waited for ever. A test found that.
Such a version is given up, but only when a drain waits for it, since a disk that looks empty may only lack its mount.

## Lists need no new encoding

A row's value already has its length in front, so a list's elements fill the rest, as they do in a line of output. New `Row.Type` constants would have broken users' exhaustive switches.

## `inlinks`

It loads the graph reversed, and gathers each source's score. Sending a list to each target would put an object for every page into a table and its checkpoints.
Without given scores it orders by the number of links to the source, which the reversed graph has for nothing.
On 50M links among 4.6M URLs, ordered by a table and published, one run on four busy cores took 70 s: 20 to load, 34 to score, choose and spell, and 16 to publish 2.5 GB. It was not profiled.

## What is left

- A row is limited to 4 MiB, so that a lookup can hold it, and a longer one fails the job only when it is written.
- `table get`, `top` and `export` read only the live version; Java, HTTP and Python read any. One version cannot be dropped alone.
- A version that is lost on the workers and in its `--store` too holds a drain up until later versions push it out.
- `--attach` to a job with `--no-promote` checks that its version is kept, but that the live one is readable.
- Rollbacks meet aimed faults in `TableVersionsTest`, but are in none of the simulator's random workloads.
