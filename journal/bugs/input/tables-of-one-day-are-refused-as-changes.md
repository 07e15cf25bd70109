# Tables of one day are refused as changes

Date: 2027-01-09. Status: fixed on 2027-01-10.

**Found** by an independent check of [the fix for days that are tables](days-that-are-tables-add-up.md), which caused it. `--changes '2027-01-04/*'` over the Delta tables `eu` and `us` is refused. 0.2.0 added them up.

**Cause.** A glob over names that show no order is refused, for tables as for files. For files one names their directory instead, but a directory of tables is refused too. Tables named `part-1` or `region=eu` add up.

**Fix.** Directories within one day add up, and `--batch-by none` says so for any others. See [stated order](../../decisions/stated-order.md).

**Test.** `ChangeBatchesTest.partsOfOneBatchAddUp`, and the case of this name.
