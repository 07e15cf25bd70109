# The last four classes that guessed

Date: 2027-01-10. Status: standing.

**The problem.** Of the twelve classes that once guessed what a file means, four still had their names. Did they still choose a reading by likely words?

| Class | Found | Now |
|---|---|---|
| `EdgeColumnNames` | Sources and targets go by the published names. But in two columns of `--start` or `--seeds`, words such as `score`, `price` and `rank` chose which had the ids, and `value,account` was read backwards | [A rule](../../docs/reference/input.md#columns) chooses. Those words only refuse a file, or spare it a refusal |
| `HeaderFiles` | The file's name is a published rule. But its line was a header unless it began with a digit or had a URL, so `1,0` in `links_header.csv` became a link, and its parts were read backwards | That line is refused until `--no-header` |
| `ChangeBatches` | `impliedKey` gives `day` if the first file has a day by the published rule, and otherwise `none`. Every use of `BatchDoubts` throws or words a message | Unchanged |
| `ParquetStubs` | It returns nothing, and can only throw | Unchanged |

## The limits

One of the four forms could be narrowed. `client.ip,server.ip` above addresses, and `buyer.nick seller.nick` above hosts, were links. A first line of dotted names is now refused unless one of its words comes again in the first 32 KiB.
The public suffix list was weighed for that. It has `name`, `id` and `host`, lacks the reversed hosts of Common Crawl, and would be loaded by every job on hosts. The price is that a tiny list of hosts without a common label needs `--no-header`.

The rest have [twins](../../jobs/src/test/input/limits.rows): a header that shares a word with its ids, and three kinds of line deep in a crawl. A header that `sort` has moved is often the last line, so judging that line too was weighed. It cannot be found in a compressed file without reading all of it, and a sorted crawl's odd links stand just there.

## Files as people save them

214 variants of seven small samples (numbered links, weights, fetches with `--where` and `--latest-by`, TSV, JSON lines, seeds, redirects) gave no crash. One form was misread: seeds under `id;weight`, or with tabs in a `*.csv`, had whole lines as ids, and were refused only since none was in the graph. A list's header of two bare names now gives its separator.
Lines that end in CR alone, titles above the header, Excel's `sep=` line, decimal commas and further columns of seeds are refused, with the line or the columns that were found.
