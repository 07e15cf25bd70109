# The order of changes and a table's version are stated

Date: 2027-01-10. Status: standing. It replaces [days in one `--changes`](input-as-it-is-meant.md#days-in-one---changes), and the last two parts of [which version of a table a job reads](pinned-tables.md).
What adds up is now decided by [a list of what may differ](one-batch.md).

## The problem

Twenty-one patterns told days from parts. `ip_version=6` replaced `ip_version=4`, and days named by seconds since 1970 added up. An Iceberg commit that never reached its catalog was read. All exited with 0.

## Batches

| Option | Outcome |
|---|---|
| Each path is one batch unless `--batch-by` is given | Nightly scripts with `day=*` would silently add up |
| Refuse every path with several directories | Breaks the manual's own example |
| Days by a published rule, and everything else adds up | `day=4/hour=1` and `hour=2` replaced each other, and would silently add up |
| **Days by a published rule, and a check that can only refuse** | Chosen |

`BatchPath` finds a file's day, and `BatchDoubts` the names that may tell batches apart too. The latter still has a list of words, but a wrong entry costs an option and never a result.
It is not less code: about 760 lines for 485, much of it the option itself and the remedies in its messages.

The old and new rules were compared on 71,234 random pairs of paths, built from 68 kinds of name:

| Old | Now the same | Now refused | Now another result |
|---|--:|--:|--:|
| One batch | 6,078 | 8,509 | 0 |
| Two batches | 15,686 | 25,406 | 429 |

Every one of the 429 that was looked at has two times that contradict each other, such as `night4/2027-01-05` beside `night5/2027-01-04`, or a `year=` that is not its date's. The date now wins, as the manual said.
Of 15,126 pairs that the old rules refused, 2,724 are now read, mostly as they have a plain day beside some other date. The names are far odder than real ones. Of the 63 layouts that the tests had accepted, 16 need an option.

The first draft let a date in a file's name outrank `pt=20270104`. Trino stamps its files with the day on which it writes them, so a backfill of a week would have been one batch. The comparison found that; the tests had not.

A review then found that `links-0104` and `links-0105` still added up. So a number in which the names of one directory's files differ must count from 0 or 1.
No rule can tell `tag=old` and `tag=young` from `region=eu` and `region=us`, or `01.csv` and `02.csv` from two parts. They add up, and the job says so.

## Versions

With a catalog, a healthy table and one whose writer died before telling the catalog have the same bytes. So such a directory is refused, and only `vN.metadata.json` is read without being named, because there the rename is the commit.
Comparing the histories of two logs could also err, and took a planner's run for each snapshot. Both guesses are gone, about 200 lines. The price is that users of a catalog pass its `metadata_location`, and those of a mirrored table name one log.
