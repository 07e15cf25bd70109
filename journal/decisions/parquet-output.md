# Parquet by column, and numbers by the JDK

Date: 2027-01-05. Status: standing.
`Schubfach` is no longer in the code.

**The problem.** Output took 63 s of the main job's 414, and its cost goes with its bytes. Parquet took 11.6 bytes a line, where 5.3 had been counted as possible.

All figures are from a busy 32-core machine, for the 3.5 million ranks of `generate graph --shape crawl --links 50M --seed 1`.

## Parquet

| | Bytes a line | Writing, on one core in a fresh JVM |
|---|--:|--:|
| Before: a record at a time, plain ids, a dictionary of ranks, snappy | 12.0 | 3.5 s |
| **Straight to the columns' writers, delta ids, plain doubles, zstd level 1** | **7.3** | **1.6 s** |
| The same with split byte streams (their size was counted; no file was written) | 6.1 for the ranks alone | |

Once compiled, the writer takes 36 to 50 ns a line, compression included.

**Split byte streams were left out.** The vectorised reader of Spark 3.5.6 and 4.0.1, which is their default, has no decoder for that encoding. Output
that Spark cannot read without a setting is not worth a byte a line. Both versions read the kept format, with numbers, strings and lists.

A line of varying length needs a declared list column. Inferring one would give a part whose lines happen to be equally long another schema than the rest.

## Text

`Decimal` and `Schubfach` formatted a line in 42 ns, where the JDK takes 83. PageRank on one core, with text output, in three pairs of runs:

| | Writing | The whole job |
|---|---|---|
| Our own formatter | 0.61, 0.60, 0.52 s | 17.7, 15.9, 13.6 s |
| **The JDK's** | 1.07, 0.84, 0.89 s | 16.8, 15.7, 14.6 s |

That is 2% of the job, so 2ab2da69 removed it. The output is byte-identical.

**A wrong guess: that only jobs' output used it.** With the JDK's integers, `generate graph --links 30M` took 6.4 processor seconds in place of 2.6, in single runs.
The integer half of `Decimal` was therefore put back. Doubles stay with the JDK.
