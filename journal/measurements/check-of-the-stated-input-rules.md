# A check of the tests that the stated rules for input changed

Date: 2027-01-10. Status: standing.

Made by someone who wrote none of the new readers. It covers the changes since 8e82dd9b to tests about separators, headers, columns, types, the order of changes, Iceberg, own output, vectors and the frontier's repeats.
The diffs were read, and no bugs were planted.

**No row of `ordinary.rows` needed a new option.** It was written, and passed, before any guess was deleted. On 2M links of `sites` as rows of URLs, and on 100K each of `rmat`, `web` and `crawl`, the ranks equal those of 8e82dd9b.

## Verdicts

| Change | Verdict |
|---|---|
| A guess became a refusal, and the same result under the option that it names: `ChangeBatchesTest`, `NotFiniteValuesTest`, `TextBesideTimesTest`, `TabsTest`, `AmbiguousTextTest`, `ExportedFilesTest`, `LakeTablesTest`, `TableLogsTest`, and rows of the tables | As strict |
| A test about something else gained `--no-header`, `--comment`, `--separator`, `--columns` or `CAST`, or a second link from one source | As strict about its subject |
| Tests of known bugs, `RepeatedCompletionTest`'s among them, now demand the right value or the refusal | Stricter |
| Four tests that took `part-00000` for a job's output were deleted or reversed | `OwnOutputTest` has their ids with a real `_SUCCESS`. A TSV of 8e82dd9b with `#top`, `"#1"` and `a ` read back whole |
| `commaInALaterFieldHidesNoOtherSeparator` lost a decimal comma, and the test of `0 1 2` as weighted was deleted | Weaker. Both inputs are rows now |
| Times with `PM`, `CEST` or `BST` were read, and are refused. So is `site=2/day=1` beside `site=1/day=2`, with no `--batch-by` to try | Follows the rules, and is a loss to users: no option reads those times |
| `redirectsWithTwoPossibleStartsAreRefused` was deleted: `id,old_path,new_url` is read by its names | Follows the rules |
| Two tests of a link that starts with `#` moved it below 9,000 others | They still demand that it is skipped, with a note. See below |
| Two fault workloads write the weight 7 as `7.0`, and two give `--no-header` | The graphs are the same, and the checks as strict. The first two no longer read whole weights under faults, and longer files reshuffle the simulator's runs |

## Cases that became rows

69 fixed cases and one open one were deleted. Their rows compare the whole graph where most cases compared its pages, and take either the refusal or the result where many took both.
They read a simulated file store, and those that changed a kept graph from Python change files or a saved graph. So cases about what a kept graph remembers stayed.

## What the property test found

On the old readers, `RoundTripTest` failed in 17 of its 18 formats. On the first version of the new ones it found four kinds of wrong graph and two in a job's own text output, which were fixed, apart from this:

- **Outside CSV, a link whose source starts with `#` is a comment** among URLs or numbers, below the first 32 KiB, or if the source is just `#`. The test gives `--comment` for such files.

The test also leaves out what the reference says an id without quotes cannot be, and gives `--header` above words between spaces or `\001`.
Its default seeds passed. With `-Dseeds=500`, 6 of 9,000 files gave another graph, each by a published rule and in at most four lines:

| File, with `--ids text` | Was read as |
|---|---|
| Row numbers before targets that all spell numbers, one of them like `7.0` or `1e3` (twice) | Source, target and weight |
| One line of CSV with `\001` in an id (twice) | Hive's text |
| The one line `inf;Paris, Texas` in a `*.csv` | Split at the comma |
| The one line `"Heroes"<TAB>URL` | The id `Heroes` |

Two more were refused with no option that helps. All eight are now refused with the option that settles them, and are rows of `binding.rows`. No option reads `"open<TAB>5"` as two ids.
