# Changes named data and a date added up

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the rule for [one batch](../../decisions/one-batch.md). `data_01_04` and `data_01_05` added up, and so did a UUID with `-090000` and with `-150000`.

**Cause.** Any numbers after `data` or after a UUID were taken for a part's. Beside that, Redshift's parts with a gap and Snowflake's with another prefix were refused.

**Fix.** Only the forms that DuckDB, Snowflake, Redshift, Spark, Iceberg and Arrow write count as parts. A first form of that let `2026_part_1` and `data_27_1_4` through (`changes-named-by-a-year-or-short-date-add-up`), so those counts must begin with 0. Hive's `000000_0_copy_1` stays refused, with the option: it is from a later insert, which may be a later batch.

**Test.** `ChangeBatchesTest`, and the case of this name.

**Cost.** None.
