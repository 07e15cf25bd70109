# An index named `urls` is taken for values

Date: 2027-01-09. Status: open.

**Found by** an independent check of [the fix for a column named `page`](column-named-page-swaps-ids-and-values.md). `--start` was refused, as it is on 25a9d41d.

**Cause.** A plural is taken for the name of a count, and pandas saves its index last.

**Fix.** None has been tried.

**Test.** The open case of this name.
