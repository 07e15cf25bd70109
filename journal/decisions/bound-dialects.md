# The dialect of text is bound once

Date: 2027-01-10. Status: standing. It replaces the part on dialects of [reading input as it is meant](input-as-it-is-meant.md#dialects).

## The problem

Each split guessed its file's separator, header and columns. `TextDialect` took a separator that 80% of the lines had, `RowNumbers` asked whether a graph looked plausible, and `RedirectColumns` gave words an age.
They asked their sink 21 yes-or-no questions. Each fix of a guess broke its mirror image, and eight wrong answers were known, all with exit status 0: keys read as sources, `url,link` as a link, Spark's `(a,b)` with its brackets, redirects that led backwards.
Since every file was judged alone, one odd URL at the top of a late part could also fail a job.

## The decision

[The rules](../../docs/reference/input.md#the-rules) choose, and `Doubts` only refuses.

- A sink says what its lines hold with one value, `Content`.
- `SeparatorChoice` tries each separator. One *fits* a line if it gives a record, and it wins if it fits all that the others fit. No lines are counted.
- The driver binds one `Dialect` for each location and suffix, from the first file, and puts it in the splits. The load records it, so a recovery opens no file for it.
- A serving job of an earlier release has a fixed binding, `EarlierDialect`.
- Two checks still have lists or limits, since they can only refuse: words that put a redirect's new id first, and 20 lines before a job with weights doubts its third column.

## Options for what is bound

| Option | Result |
|---|---|
| The driver opens every file | Not built. Just reading 17,000 one-line local files takes 0.6 s of one core, before any round trip to a store |
| One dialect for the whole input | Not built. A `*.csv` beside a `*.txt` is documented to work |
| One for each location and suffix, and nothing else | A file with row numbers, or a header, beside one without would be misread |
| **The same, but a file whose first line has another shape is bound by its reader** | Chosen. A reader compares fields, quotes, tabs and kind of ids. It doubts less than the driver: a late part of titles may well start with two words |

Seeds, removed pages, `--start` and vectors were at first bound by their readers; [the driver does that now](doubts-below-the-first-lines.md#what-is-left).

## Cost

CPU time of one thread for each link, best of five passes, in two alternating runs on a busy machine:

| Input | 8e82dd9b | Now |
|---|--:|--:|
| The main job's rows, 20M links in zstd | 68.6, 65.9 ns | 67.0, 70.5 ns |
| URLs between tabs | 41.5, 41.3 ns | 40.3, 40.9 ns |
| URLs under a header, searched for its first byte in each line | 44.4, 42.7 ns | 61.1, 59.8 ns |
| The same, searched for its first three bytes at once | 42.3, 42.5 ns | 51.1, 50.9 ns |

The ranks of the main job have the same bits. Binding 17,000 files opens one, and took 0.2 s in a cold JVM without start-up caches. The first task now waits for that; before, the driver looked at a large input beside the load.

Users pay with options. Headerless CSV or TSV of plain words needs `--no-header`, a ring with whole weights needs `--columns` in a job without weights, and unusual headers of redirects need `--redirects-columns`.

## What failed, and wrong guesses

- A first line of CSV whose words recur as ids was to count as a record, which would have spared most `--no-header`. But `word,next` heads a graph of words. That evidence is used only between blanks, where headers are rare.
- Any repeat of the first column was to prove that it is no key. Row numbers repeat where frames were joined, so the repeat must be adjacent, or the column must fall twice in a row.
- Two unknown names of redirects were to be read in order, unless a word contradicted that. `newslug,oldslug` has no such word, so any unknown header is refused.
- Equal shapes were to show one writer. An independent check mixed in a file with row numbers, and one with a header above words, so readers check for those too.
- The check for lists looked at the first batch, and the fast parser hands over a file's first line alone. So it had always judged one record.
- A header in a job's own records is not doubted. `graph load` and users' parsers deal with it, and no option reaches `FileInput.of`.

## What is left

Most of this [has since been ended](doubts-below-the-first-lines.md).

Between spaces, an unusual header above words that are spelt like it is a link, as `a b` above `c d` must be. A source that starts with `#` below the first 32 KiB, or among URLs or numbers, is a comment, with a note.
A header that `sort` has moved is a link below the first 128 records, or if its names are unusual: a search of every line would let one odd link fail a job.
A second `0,1` under pandas' header is a link. Refusing it would refuse every frame that has a link from 0 to 1.
Joined targets are doubted only in text and CSV, and only if they are URLs. In a list of values, `ColumnChoice` still tells ids from values by names such as `page`.
