# Reading input as it is meant, or refusing it

Date: 2027-01-08. Status: standing, except that [dialects are now bound once](bound-dialects.md).

## The problem

An independent check of 0.1.0 wrote files as people and their tools do. A dozen gave another graph with exit status 0: a row number as the source, `\N` or a whole list as a page, the sizes of Matrix Market as a link,
integers as floats. Options were ignored where they could not apply, and many ordinary files were refused. Each reader had decided these things for itself, and nothing compared the options with the files.

## Options

`FormatOption` lists, for each option, the kinds of file that it applies to. One that fits none of a job's files is refused when they are first listed.

| Rule | Why not |
|---|---|
| Refuse an option if any file ignores it | Formats may be mixed, and `--header` is right for the CSV beside a Parquet file |
| Workers report the kinds that they met | The refusal comes after a load of minutes |
| Check while declaring | The files are not known there, and an old serving job would be refused in every epoch |

An empty `--changes` excuses all options, or a nightly script would fail on a quiet night.

## Dialects

`TextDialect` is settled once for a file, from its options, its name and its first 64 lines, so all splits agree. The lines overrule the name only where the name gives no records, or leaves a quote or a space in nearly every id.

- Trimming every field of CSV was simpler, but merges `a` and ` a`, which RFC 4180 and 0.1.0 keep apart. A file is padded only if its header, or nearly every line, is.
- `%` could be a comment sign for numeric ids with no risk to the parser. It needs `--comment`, because such files often say in that comment that they are undirected or bipartite.
- Of three unknown column names, a longer list of words for row numbers would only have moved the bug. Now something must speak for the order: a pair of names, or an amount last.
- `1.0` is an id below 2^53. `1.23457E+11` is not, since a spreadsheet has dropped its digits.
- The first schema for JSON took the union of all sampled lines, so one bad line with a list made the whole file unreadable. The first type seen now wins.
- Variants of five clean files found one more silent misreading, a header below a title, which is now refused. Lines that end in CR alone, JSON arrays and decimal commas stay refused.

The bug in TSV was a fast loop that accepted what the slow one refused. `FastPathsTest` reads random lines in one split and in one split each, and fails without the fix.

## Days in one `--changes`

This part is replaced by [stated order](stated-order.md).
Layering every match of a glob would break `part-*`, whose rows must add up. Finding pages that occur in two directories would be exact, but cannot say which is meant when it finds one.
So names decide: dates and `day=N` are layers in numeric order, parts and other partitions add up, and the rest is refused.

## Hosts

| Library | Result |
|---|---|
| The JDK's `IDN` | IDNA 2003: `faß.de` becomes `fass.de`, another site, and stays apart from `xn--fa-hia.de` |
| crawler-commons 1.6 | Its jar has no IDNA tables of its own. Not run. It is still the choice for the public suffix list |
| ICU4J, UTS 46 | The names that browsers use. 15 MB, loaded at the first host that is not ASCII. Chosen |

`Hosts.of` and `Hosts.hash` in the API are unchanged, because saved keys depend on them.

The frontier's stored queues are not moved. Moving URLs between partitions, with their leases and completions, needs a protocol, and a mistake strands leases. Sending only new URLs to the new name would give every such host
two queues where it had one, and lose its delay. So a spelling that has a queue keeps it, and no new one is made. A batch with an unusual spelling costs one more round; that was not timed.

## Cost

Parsing alone, on one thread of a busy machine, in milliseconds. Each figure is the best of five passes in one process; the three processes of each build ran in turn.

| Input | 0.1.0 | Now |
|---|---|---|
| 20M numeric links | 196, 210, 192 | 198, 225, 200 |
| 10M weighted links, TSV | 239, 258, 245 | 290, 216, 234 |
| 10M numeric links, CSV | 540, 515, 559 | 615, 650, 586 |
| 20M links, Parquet | 1211, 1239, 1199 | 1010, 1198, 1115 |
| 4M links of URLs | 255, 227, 279 | 227, 244, 297 |
| The same as TSV | 337, 363, 428 | 299, 249, 264 |
| The same as CSV | 528, 570, 656 | 538, 516, 525 |
| The same as JSON lines | | 1902, 1832, 1749 |
| 8M links in rows | 260, 354, 311 | 286, 335, 329 |
| The same by host | 664, 592, 676 | 743, 599, 581 |

Numeric CSV was about 15% slower, or 8 ns a link. Its plain lines now go through the loop for text, and 10M links take 120, 126 and 120 ms of processor time, against 500, 542 and 515 in 0.1.0.

Checking each text id against the output's format, a word at a time, was guessed to cost 5 ns. It cost about 20 ns an id, and took URLs from 245 to 415 ms.
The search for a field's end now also stops at odd bytes, and only batches that had one are checked.

Reading a Parquet footer in the driver, to print the columns, delayed the load by 0.4 s while the libraries loaded. The workers now report Parquet's columns, after their scan.
The driver opens Parquet only to make sure that some file has a column which others may lack.

## What is left

- Several sets of seeds, and a header in a list of seeds, are refused.
- Directories supply columns only to Parquet and JSON lines, and not to vectors.
- Ids of `--removed` that match no page are not counted.
- Without a header, a first column of row numbers cannot be told from ids, or from a dimension. The job prints what it chose.
