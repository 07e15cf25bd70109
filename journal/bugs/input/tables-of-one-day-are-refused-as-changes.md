# Tables of one day are refused as changes

Date: 2027-01-09. Status: open. No fix was tried.

**Found** by an independent check of [the fix for days that are tables](days-that-are-tables-add-up.md), which caused it. `--changes '2027-01-04/*'` over the Delta tables `eu` and `us` is refused. 0.2.0 added them up.

**Cause.** A glob over names that show no order is refused, for tables as for files. For files one names their directory instead, but a directory of tables is refused too. Tables named `part-1` or `region=eu` add up.

The fix stays, since days that add up silently were worse.

**Test.** The case of this name, which is expected to fail.
