# Rows, filters and groups in the edge readers

Date: 2027-01-05. Status: standing.

**The problem.** Crawlers keep a row for each page, with a list of links and a `nofollow` flag. Tessera read only pairs, so every ranking began with a
Spark job and another copy of all links.

## A row is exploded as it is read

| Option | Verdict |
|---|---|
| Batches of whole rows, with a second edge reader for them | A row may have millions of links, so a batch has no bound. It would also be a third reader beside those for numbers and text |
| **One record for each element, with two flags: "continues a row" and "empty row"** | Kept. Batches stay at 1,024 records, and one loop in `EdgeRecords` serves pairs and rows, text and Parquet |

A row's source is decoded once a batch, and all its edges share that byte range, so the dictionary looks it up once. Text rows are read a field at a time,
and a line may have any length. A job's own records get whole lists instead, since a parser wants the whole row.

A bad target costs its link, and a bad source its row. To drop a page with 200 good links for one `mailto:` would change the ranks far more.

## Filters and groups

`--skip-if` is `GraphInput.filter` and `--by host` is `GraphInput.groupBy`. One function from an edge to an edge would have been smaller, but the two apply at
different times. A filter needs the record's other columns, so it runs in the reader, and a saved graph holds its effect. Grouping must come after `--changes`,
which replace the links of pages and not of hosts.

## Weights of any magnitude

`rank / outWeight` overflows if a page's weights are near 5e-324, and their sum does near 1e308. No single value to send is right for both, so each source's
weights are scaled by a power of two when the layout is built. That is exact, and the ranks stay bit-identical.

## Guesses removed

With text ids, `# from to` before the data and a comment before `source-url target-url` cannot be told apart. Such a file is now refused until `--header-line` says which it is.
Spark's CSV is read by an option and not by detection, because `"a\\b"` is valid in both dialects and means different things.

## Checked

Tables written by Spark 3.5.6, in its standard and its legacy list layout, gave identical ranks. With weights, `--skip-if`, `--by host` and seeds, those were within
6e-17 of a separate Python loop over pairs that Spark had exploded.
