# Files of changes add up only if they are plainly one batch

Date: 2027-01-10. Status: standing. It replaces the list of doubtful names in [the order of changes](stated-order.md).

## The problem

Files added up unless a pattern found a sign of time in their names. So each name that the patterns missed was a wrong graph with exit status 0:
`shard-0-20270104090000`, `01.csv` beside `02.csv`, `tag=old` beside `tag=young`, and `links-2027-01-04-retry.tsv`.

## Options

| Option | Outcome |
|---|---|
| More signs of time | Each earlier check found names that the list lacked |
| Nothing adds up without `--batch-by` | Refuses every directory that Spark writes |
| Only a part's number may differ, even within a day | Refuses `day=2027-01-04/tld=de`, which is how a day's table is usually partitioned |
| **A part's number, and within a day a column of words or dates** | Chosen |

The list now says what may differ, so a name that it lacks costs an option and not a result. A bare number counts parts only if it runs from 0 without a gap, since writers count from 0, people from 1, and hours from `00`.
Of the 24 layouts that the tests had as one batch, 7 need `--batch-by` now.

## What it cannot tell

`update-0` and `update-1`, `part-1` and `part-2`, two appends of Spark to one directory, and `shift=early` and `shift=late` within one day still add up, and the job says so. Each has just the names that one table's files have.
