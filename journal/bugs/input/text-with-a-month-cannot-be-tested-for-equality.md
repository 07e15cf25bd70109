# Text that mentioned a month could not be compared with a date

Date: 2027-01-09. Status: fixed. No release had it.

**Found** by an independent check of the inputs, in `text-with-a-month-cannot-be-tested-for-equality`. In CSV, `anchor != '2027-01-05'` failed on `Sale ends May 5`.

**Cause.** [The refusal of unclear times](where-compares-unclear-times-as-text.md) applied to `=` and `<>`, which need no order, and found its months and hours within any prose.

**Fix.** Only comparisons that need an order refuse. A field is prose, and so text, if a word before its time of day is no part of a date.

**Test.** `TextBesideTimesTest`.

**Cost.** `Jan 5 2027` again differs from `'2027-01-05'` without a refusal, as in 0.2.0. `timeThatCannotBeReadEqualsItsOtherSpelling` shows it.

**Since then** [stated types](../../decisions/stated-types.md) have replaced this fix, its cost and its tests.
