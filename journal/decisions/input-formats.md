# Reading files as other tools write them

Date: 2027-01-05. Status: standing.

The reader took numbers in text, gzip and Parquet, and was written around edges. A crawl comes as CSV with headers, in zstd, under
a glob, with a few bad lines, and later jobs need records that are not edges at all. Four of its habits also gave wrong answers or
crashed. On ce631d0, with files of two rows: a Delta table was read as plain Parquet; the id -1 came back as 18446744073709551615;
`paths` returned hop counts for a column called `Weight` or `cost`; and Spark's lz4 ended in `NoClassDefFoundError`.

## Two layers

`storage.records` lists, splits, decompresses and parses, and hands chosen columns to a sink in batches. `storage.links` is one such
sink. Numeric text in the usual columns does not go through batches: the sink supplies its own line parser, which is the
[earlier one](text-parser.md). The general path takes two and a half times as long for the same numbers, as CSV shows below.

Nanoseconds of one thread's processor time for each edge, from `bench/storage/ReadLinks.java`: the third pass of each of three or four
processes, old and new in turn, on a machine that was busy with other work. `web` has 14.6 bytes a line and the URLs 147.

| Input | ce631d0 | Now |
|---|--:|--:|
| `web`, plain | 16.3 to 16.7 | 16.6 to 18.4 |
| Hashed ids, plain | 31.5 to 32.6 | 32.8 to 35.4 |
| `web` with weights, plain | 34.6 to 38.9 | 24.7 to 25.8 |
| `web`, gzip | 55.6 to 56.0 | 56.6 to 57.0 |
| `web`, zstd | | 37.6 to 38.0 |
| `web`, lz4 | | 43.4 to 44.1 |
| `web`, bzip2 | | 413 to 436 |
| `web`, CSV | | 43.4 to 43.5 |
| URLs, plain | | 80 to 83 |
| URLs, zstd | | 145 to 151 |
| URLs, CSV with quotes | | 123 to 163 |

Plain text is 2 to 4% slower than it was. With the checksum of local files taken out, which HDFS and S3 do not pay, `web` took 16.8 to 17.1
against 16.6 to 17.0. The first version was 5% slower on `web`, and the checksum was the wrong suspect: the cost was a second pass over
each batch to find the ids' range, which is now two instructions inside the parser's loop. That version was also 20% slower with weights,
so such lines got a loop of their own. Taking a branch out of the conversion of long ids gained nothing.

## Splitting CSV

A line break inside quotes means that a split cannot just start at its first newline.

| Option | Why not |
|---|---|
| One split a file | One large file is read by one thread |
| Count quotes in a first pass | Reads everything twice, and one stray quote turns the rest of the file inside out |
| Guess the state from nearby quotes, and verify (Ge et al., SIGMOD 2019) | Verifying needs the neighbouring split, and a wrong guess a second read. It assumes a well-formed file, which `--max-bad-records` does not |

None of these was built. Instead, where a record ends was made a function of where it starts and nothing else: a malformed record is only
its first line, and a record of several lines has at most 1 MiB. A split tries every line in the MiB before it as a start. A line that
none of those records reaches over starts a record in every reading of the file. That is exact for any bytes, and costs 3% more reading
with 32 MiB splits. So the skipped records are the same on any cluster, with no agreement between workers.

## Libraries that lose the end of a file

A test cuts a file of two frames at every byte, and expects each cut to be refused.

- zstd-jni's `ZstdInputStream` returned a normal end for a file cut just after the start of its second frame. `ZstdFrames` drives the
  decoder itself.
- Commons Compress's lz4 stream did the same for one cut in a second frame, so each frame is now opened by itself. That also lets linked
  blocks, which lz4-java refuses, go to Commons Compress.
- Hadoop's block streams treat an early end as the end, so Tessera reads that framing itself.

The JDK's gzip stream had been replaced earlier for the same reason.

## The type of ids

Deciding the type before reading would mean opening every file's footer on one machine, or trusting the first file. Instead ids travel as
64 bits, every split reports the column types and signs that it saw, and the load adds the reports up, as it does the bad records. Flipping
the sign bit on the way in would have made signed order free for `components`, but a job's own kernels would have seen other ids than the
files have.

A Parquet column that may be the weight is refused, not guessed at, because a timestamp is a number too.

## Common Crawl's host names

The edges are numbered already, so they take the numeric loader, and only the names are sent to the owners of their vertices. Replacing
numbers by names and loading with `--ids text` would have been a join over every edge. The layout is recognised from the files, because read
as ordinary text with `--ids text` it gives a wrong graph with no error. It was tested on small made-up files, not on a published graph.

## viewfs

Through Hadoop's general interface, a mount on HDFS would lose the [handling of silent DataNodes](silent-datanode.md), and one on a local
disk its syncs. So Tessera asks Hadoop only for the mount table, and uses its own store for what is mounted.

## Fuzzing

Five targets compare the parsers with plain ones, or one way of splitting with another. Each ran for a little under two minutes, 120,000 to
300,000 inputs, and found nothing. Those inputs are too short to make a CSV split look back; a seeded test on 5 MiB files covers that.

## A shuffled generator

A shuffle within windows would have been cheap, but leaves locality that a loader could profit from. Lines follow a permutation of the whole
graph instead, and an index lets one `web` edge be made without its block. That takes 190 ns a line, against 11.
