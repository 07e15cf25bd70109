# Bound input against 0.3.0, on real processes

Date: 2027-01-10. Someone who wrote none of [the new binding](../decisions/bound-dialects.md) gave about 300 inputs to a running cluster, from Python and the command line.
Ranks were compared with ranks computed from the intended links, and about 150 of the inputs also went to 8e82dd9b.

## What was wrong

All but the last two had exit status 0. They are fixed; see `jobs/src/test/input/binding.rows`.

| Input | It gave | In 8e82dd9b |
|---|---|---|
| `url,url,click here` or `url,url,text/html;charset=utf-8` in a `*.csv` | The sign in the third column was the separator | Refused |
| A later file with `source target` above words, or with row numbers | A link, and sources | Refused |
| Joined targets of pages that were fetched twice | One page for each list | Refused |
| The printed options, given back, for text with commas and comments | The comments were links | |
| A header again in quotes, or with its columns swapped; `url` again in `--vertices` | Links and pages | The same |
| `--header` on files of words of which only some have one | The first link of the others was lost | The same |
| `Source.Domain,Linked.Domain`, or pandas' `0,1`, above hosts | A link | The same |
| Joined targets in `--changes` or a second `--input` | One page for each list | The same |
| A later part that starts with two ids that are no URLs | The job failed | Read |
| pandas' empty frame beside files with a header | The job failed | Read |

The first has a cause worth remembering: a separator that *fits* is not thereby right, if the right one only makes a bad record. Two of the fixes had side effects that the next run found.

## What held

- The main job has the bits of 8e82dd9b: 3M links as zstd rows of URLs, as numbers, and in 5,000 files. Those loaded in 5.5, 3.6 and 3.3 s, against 4.2, 5.3 and 3.5 s, in turn on three cores of a busy machine.
- 400,000 links with odd URLs throughout, and the header on every other line, in CSV, TSV, with CRLF and with byte order marks.
- An input of four files in four formats kept its bits when a worker, and then the leader, was killed during the load.
- An output with 18 odd ids in `graph load`: whole, by glob, copied, linked, and as TSV of 8e82dd9b. Eight kinds of damage were refused.
- 15 layouts of `--changes` and 26 columns for `--latest-by` and `--where` followed the reference. Of 46 ways to save one CSV, none was misread.

## What is left

These have two readings, and get the one that the reference gives, with exit status 0:

- A header is a link if `sort` has moved it down, if it is like `Page #` above ids that are no URLs, or if it is pandas' `0,1` repeated above numbers. Among vectors, a repeated `0,1,2` is a vector.
- In Parquet, a string of joined URLs is one id without `--list-separator`.
- Below the first lines of text with tabs, `a<TAB>b 1` is a link to `b 1`. 8e82dd9b read a weight there.
- `links_v1.txt` and `links_v2.txt` in one `--changes` add up.

Some jobs that 8e82dd9b ran now fail only on certain nights, until they are given the option: a part of URLs or hosts that starts with two plain words needs `--no-header`, and a `--changes` of a few lines such as `3 7 2` needs `--columns`.
HDFS, S3 and table formats were not tried.
