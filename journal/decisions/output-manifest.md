# An output is read by its manifest

Date: 2027-01-10. Status: in use.

**The problem.** `_SUCCESS` listed each part's length and checksum, and no reader looked at it. With a part missing or a digit changed, `graph load` exited with 0.
Readers knew our own text by names like `part-00000`, which pandas and Spark use too, so `"Heroes"` lost its quotes or theirs kept them. And `Apollo 11 0.25` read back as the page `Apollo`.

## Checking

The driver compares names and lengths as it splits the input (`Manifests`), and gives each split its file's dialect and checksum. The job's listing keeps the marker's content.

| Where the checksum is computed | Cost | |
|---|---|---|
| In the driver | A second pass, on one machine | Rejected |
| By split, and combined in the driver | No second read. But every reader's report changes, and Parquet skips columns | Not built |
| By the reader of a file's first split, from the bytes that it reads anyway and then the rest | Nothing more is read of a text part that is one split. Of a larger one, the rest is read twice | Chosen |

A reader that meets a bad record checks the file first, so that damage is named as the cause.

**A wrong guess.** The first version read the marker whenever the input was split. `RecordedListingTest` showed that a recovery would then need a file that it had never needed.

## Ids with spaces

| Option | Why not |
|---|---|
| Quotes, as in CSV | `"Heroes"` would have to change too, so would every line of prose that a user's job writes, and all our text would need the slower reader of CSV |
| No change, and the number of fields in the manifest | `Apollo 11 Apollo 11`, a page and its component, still has three readings |
| **Tabs between the fields of a line that has a space in an id** | Chosen. No id changes, nor any other line. `awk` sees the same words |

A line stays in the buffer until its end, up to 16 MiB, since a later field may change its separators. Looking for spaces, and for line breaks, now goes a word at a time.
One thread wrote 2 million lines to a store that discards them, old and new in turn, on a busy machine. The files had the same checksums, also with gzip and zstd.

| Processor time for a line, in three runs | 8e82dd9b | Now |
|---|--:|--:|
| A number and a rank | 127, 93, 87 ns | 84, 82, 80 ns |
| A URL and a rank | 231, 149, 151 ns | 172, 110, 127 ns |

**Only ids change a line,** and they are known by coming as bytes. At first any field did, and `ReplicaTest` showed that jobs pack several values into one `add(String)`. Such lines keep their bytes, and their parts are treated as below.

**Ids with tabs** are written as they are. Refusing one would fail a job for one odd URL, and an escape would change what users' jobs write with `add(String)`.
The first version left it at that, and the property test read `a<TAB>b c` back as a link from `a` to `b c`. Now the writer leaves an empty file beside such a staged part, the marker calls it `text-with-blanks`, and readers refuse it. The note is a file so that it outlasts an epoch, as the part does.

**Tests.** `OwnOutputTest`, and the case `own-output-is-not-checked-against-its-manifest`.
