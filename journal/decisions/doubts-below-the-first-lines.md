# Some lines are in doubt wherever they stand

Date: 2027-01-10. Status: standing. It ends [what was left](bound-dialects.md#what-is-left) after dialects were bound once.

## The problem

Doubt was judged from an input's first lines, so that one odd URL could not fail a job. Six tests and three leads showed wrong results with exit status 0, most of them just below those lines:
a header that `sort` had moved, pandas' `0,1` where files were joined, the source `#python`. One lead showed the opposite: a part that began with `about home` failed the job.

The two demands conflict only for a line with *one* odd id in a crawl. A header has two, and a graph of hashtags is no crawl.

## The decision

The driver records one more fact with the dialect: whether each of the first links has a URL (a *crawl*), or some have numbers. Readers judge single lines by it, so no verdict depends on how files were cut into splits.
[The reference](../../docs/reference/input.md#the-rules) has the rules.

| Case | Now | Rejected |
|---|---|---|
| `source,target` anywhere | Refused, by the published names. `--columns 0,1` no longer settles it, since wide files need that option anyway | A job-wide check that its ids are in no other link. Two odd pages may be just as alone, and the verdict would come after the whole scan |
| `url,link` in a crawl | Refused, as `url` is a published name | Refusing any two words among URLs: `about home` would fail the job |
| A later part that starts with two words | A link, in a file named as parts are, unless one is a published name or each later line has a URL | A link above URLs too: that turned a refusal into a wrong graph, and a header is far likelier to stand just there than an odd link. The same in every later file: `may.csv` with a header beside `january.csv` without one would be misread |
| `buyer seller` above `ann bob` | Refused unless one of its words comes again. This replaced two tests for digits and capitals | Comparing whole words only: `u1 u2` above `u3 u4`, and hashes, would be refused by chance |
| A second `0,1` among numbers | Refused until `--header-line after-comments` | Letting `--columns 0,1` settle it, which a frame of three columns needs anyway |
| `#python java` | Refused anywhere outside a crawl, and in a crawl's first lines | Reading it as a link: lines that were commented out would come back without a word |
| `1,7,7.0` with text ids | Refused, since any number is a text id | |
| Joined URLs in a string of Parquet, ORC or JSON | The driver marks the largest file of each location, and its reader applies the rule for text | Sampling in the driver, which would hold a whole row group. Judging every file: one odd URL at the top of a part would fail the job. The first file: Spark's may have no rows |
| `a<TAB>b 1` below a first line with a weight | A bad record | |
| `links_v1` and `links_v2` in one `--changes` | Refused, as is any difference in a number that is joined to a word | Adding `v` to the words for times |
| `"open<TAB>5"` | Two ids: with quotes around both it would be no link | |

## Cost

Text ids under a header had been parsed a third more slowly than in 8e82dd9b, because all text was searched for the header's first bytes before it was parsed.
The parser of plain lines knows each line's length. So it now passes on the lines that are as long as the header, and only what it passes on is searched.
For moved headers it loads one byte of each line, where a URL has a slash. Other ids are looked up by their first letters among the beginnings of the names.

Processor time of one thread for each link, in ns, as best and median of 36 passes (16 for rows). The three builds took turns in one JVM, on a busy machine:

| Input | 8e82dd9b | efe77a3a | Now |
|---|--:|--:|--:|
| The main job's rows, 8M links in zstd | 61.1, 77.1 | 59.5, 77.5 | 55.8, 76.6 |
| 1.5M links of URLs between tabs | 37.2, 45.3 | 40.5, 48.7 | 37.1, 44.5 |
| The same under a header | 38.1, 49.8 | 50.5, 68.8 | 39.5, 51.5 |

With a JVM for each build, the best passes under a header took 40 to 42 ns in three runs, against 50 to 55 for efe77a3a and 38 to 48 for 8e82dd9b.
An earlier three runs of that kind gave 63 to 72, 52 to 69 and 45 to 51, at a time when even the same build varied by 60%.
Words between spaces took 22 to 24 ns, against 20 to 26 and 18 to 25.

## What failed

- With numeric ids, `1 2 1.0` at first stayed a limit, since programs write whole weights so. But `1.0` is a valid id, and a frame writes its targets so if they had gaps. It now follows the rule for `1 2 1`, which nearly every list of links passes, since its sources repeat.
  Refusing it only where the first column rises was built too. That took more code, and still misread frames that were joined.
- At first a crawl was an input of which *every* first line has a URL. A moved header among those lines then made it no crawl, and hid itself.

## The first records, a second time

Four forms were at first left as limits, each with a twin that needed no option. But most could stand in the first records, where a refusal costs one option and no work.

| Form | Now | What it costs |
|---|---|---|
| `word next` above `next day`; `Page #` above words | Refused, as any first line of words without digits is. Whether the words come again no longer decides | `alice bob` needs `--no-header`, as it did in CSV. About 50 tests had such links, and no example of the manual |
| `buyer.nick seller.nick` above words; `buyer,seller` among a crawl's first links | Refused | |
| `a<TAB>b 1` where the first line has no weight | Refused among the first lines, and anywhere outside a crawl | Titles such as `Apollo 11` between tabs need `*.tsv`, a header or `--separator tab` |

Refusing every first line without a dot or slash was built first. It refused Hive's titles, which must work, and numbered ids such as `v001` or `Q42`, for the sake of a header that is spelt as one of its own ids. So those keep the test of whether a word comes again.

## What is left

`jobs/src/test/input/limits.rows` has each of [these](../../docs/reference/input.md#limits) beside its twin. No reader can tell them apart, for one of two reasons.

- **A header that is spelt as the ids are.** Any string can name a column, even a URL, as in RDF. To refuse them all is to demand `--header` or `--no-header` for every file of text ids, the main job's included.
- **One line deep in a file.** `about home`, `#top URL` and `URL<TAB>b 1` are what a crawl has when a link is relative, is commented out, or has a space. The same bytes must be read in one file and refused in another, and a refusal would let one odd link fail hours of work.
  Outside a crawl, a moved header without known names is two words among words or hosts, as many links are.

The driver binds `--removed`, `--seeds` and `--start`, for which it first asks whether the graph has names, and records the layout and dialect of each file of vectors.
A reader binds only a later file that shows another writer, a list in a user's job whose graphs differ in their kind of ids or their syntax, and the vectors of a serving job of format 9 or 10.
`HeaderFiles` stays: Neo4j's exports must be read without an option, and its rule is published.
