# A column means the same in every file of an input

Date: 2027-01-09. Status: standing. Its part on types is replaced by [stated types](stated-types.md).

## The problem

Independent checks found nine cases in which the same rows gave another graph in another format, or divided otherwise into files. Each file, or its first 100 lines, decided a column's type and whether it lay in the list of links.

## Nesting

| Option | Outcome |
|---|---|
| Go by names alone: what shares the target's parent is in the list | The first plan. It cannot tell `outlinks.rel` beside `outlinks.url` from `http.code` beside `http.links` |
| Let each line decide | A line that has neither member shows nothing |
| Read all input for one schema, as Spark does | A further pass over all JSON, in the driver |
| Find the list of targets in the first file or line that shows it | Chosen. It is usually the first line. It is part of the listing, so a recovery finds the same, and nothing is stored |

A file's own lists come first, so files may still have different shapes.

## Types

One type for each column of text would need all of it read too, and a sample would bring back the dependence on the first lines. So each value's spelling decides (`Untyped`), whatever file it is in.

Reading all digits as numbers would have broken `hash < '8'` and `version = '1.10'` on CSV, and typing JSON strictly would have made `code = 'timeout'` a bad record where the code is 200. These stay comparisons of text.
What remains: two fields of CSV whose columns are codes, but which are all digits in one record, are ordered as numbers there.

## The test

`SameAnswerAsSqlTest` writes random rows in five formats, with random orders of columns, missing columns and divisions into files, and compares the graph with what H2 selects. H2 is a small library in plain Java, where DuckDB's driver brings native code.
All eight of its seeds failed before the change.
