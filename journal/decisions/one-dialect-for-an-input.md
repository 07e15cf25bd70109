# One dialect for an input

Date: 2027-01-10. Status: stands. It amends [bound dialects](bound-dialects.md) and [doubts below the first lines](doubts-below-the-first-lines.md).

## The problem

An independent check of 20e4c8be showed fifteen faults in the reading of text, ten of them wrong answers with exit status 0. They had three causes.
One line could decide: the first of any part bound that part anew, and any one source could make `\001` the separator. Wrong readings were looked for by lists of signs, one list for each format. And checks compared spellings, so `1.0` was no whole number.

## The rules

1. **Lines decide together.** A sign is a candidate if it fits half as many lines as the best one. The sample is the first 64 lines of the input, from up to eight files, so a cut changes nothing. A later file leaves the input's separator only if several of its lines show another, and in a crawl they must give two URLs.
2. **The parsed sample is judged once,** in `FirstLinks`, for text, rows, Parquet and JSON alike.
3. **In a crawl, a line without a URL is a bad record.** This replaces the search for headers among a crawl's first lines and at the top of its parts.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which files are sampled | The first, and further ones only while there are under 64 lines | The first, middle and last: every job would pay two more round trips to its store, though a long first file already has enough lines |
| May a later file have its own separator? | Yes, as a whole | Never: 0.3.0 and 0.4.0 read directories of several writers rightly |
| May a file of one line? | Only with numeric ids, or between blanks | If it gives two URLs. That was tried first. `CutCrawlTest` then put `https://m/?u=1,https://n/` alone in a part, and got a wrong graph in 6 of 720 crawls |
| A target `NULL` | No link, and its page stays | A bad record, as `\N` is: an outer join's export would fail, and with an allowance lose its pages without links |
| Where `NA` is null | Only if both columns have URLs | In any crawl: links from pages to countries would lose Namibia |
| A link between two words in a crawl | `--no-header` keeps it, as 0.4.0 documents. A rule of dashes and `(300 rows)` stay bad even so | No way to keep it: files that 0.4.0 read rightly would have no option |
| A line without a URL that has a weight | A link, since no header or footer has one | A bad record: that refused a graph of mixed ids whose first part had only URLs |
| When an input is a crawl | All its first links have two URLs, but for two stray lines, two odd sources and under half of the targets | Half of them do. That refused the simulator's graph, in which one id in five is a user's, and DuckDB's example of two links |
| An exponent that hides digits | Accepted as R writes it, and below 2^24 as Java does | Any whole value: a spreadsheet's `1.23457E+11` would join pages |

## What is left

Joined targets and keys are still judged only at the start of an input, or of a file whose first line shows another writer. `%g` writes 1,000,001 as R writes a million; such a file fails at its first id that keeps six digits.

`null`, `None` and `nan` are still pages, and so is `NULL` in `--vertices`: unlike a quoted `"NA"`, no spelling in text would keep one that is meant. `employee,manager,from,to` still ranks its years, since its names are those of `date,subject,from,to`.

## Speed

Processor time of one thread to bind and scan, as the best of eight passes, in three runs of each build in turn on a busy machine:

| Input | 0.4.0 | After |
|---|---|---|
| 12M links of `sites`, rows in 64 files of zstd | 982, 1,092, 1,153 ms | 1,049, 1,065, 1,035 ms |
| 3M links, pairs in 16 plain files | 202, 218, 235 ms | 211, 237, 245 ms |

The first binding in a process takes 10 to 130 ms longer.
