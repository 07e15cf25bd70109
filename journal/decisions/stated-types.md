# Types are stated, and not read from each value

Date: 2027-01-10. Status: standing. It replaces the part on types of [a column means the same in every file](one-meaning-for-a-column.md#types).

## The problem

Each field of text, CSV or JSON compared as what it spelt. Every fix of that guess broke its mirror image: either `NaN = NaN` held, or the name `Nan` differed from itself.
Ids of JSON that spelt one date were equal, `Jan 5 2027` differed from its own date, and `--latest-by` took `Nan` for null. All exited with 0.

## Conditions

`TermBinder` settles each comparison before a record is read, from the schema, a constant or a `CAST`.

| Option | Outcome |
|---|---|
| Two untyped fields are text | `9 < 10` would silently turn false |
| They are text, and refused at the first record where numbers disagree | Fewer scripts break, but one could fail on any later night, and `Jan 5 2027` would still differ silently |
| Infer types from a sample | The answer would depend on the first lines |
| **They are refused until one has a `CAST`** | Chosen. It fails at once, and the same way every night |

A string that spells a time makes the other side one, since `day >= '2027-01-05'` is the usual way to write that. So `anchor <> '2027-01-05'` on prose now needs a `CAST`.

Some comparisons became text that were not: two strings of JSON, `hour >= '9'` on a directory, and `ok = 'true'` on pandas' `True`. They cannot be refused beforehand, since most such conditions are sound.
A record on which the two readings differ is bad. That check looks at spelling, but can only refuse.

## `--latest-by`

The first pass reads every version anyway. So each task reports the kinds that it met, and the driver binds one type for each input, from the whole column. That costs the driver one more step.
Strings of Parquet are treated alike: as text by their schema, `"9"` would silently have beaten `"10"`.

## What was given up

`PM`, `CEST` and `BST` are no longer read, and hexadecimal codes need a `CAST`. `1e10` beside `2000` is now a number, if the whole column is.

A wrong guess: that a `CAST` of the version need only be computed in the first pass. The scan would then have kept a record that the first pass had found bad.

## Tests

`SameAnswerAsSqlTest` compares random conditions with H2, with casts on inputs that have CSV and without on the others; 60 seeds passed. `conditions.rows` has each refusal and its remedy.
