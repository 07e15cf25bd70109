# A date with a zone or a weekday was ordered as prose

Date: 2027-01-09. Status: fixed for years of four digits.

**Found** by an independent check of [the fix for prose](text-with-a-month-cannot-be-tested-for-equality.md). In CSV, `Jan 5 2020 PST` and `Sa 25.01.2020` satisfied `day >= '2027-01-05'`.

**Cause.** Any unknown word before a time of day made a field prose, which is ordered by its characters. A date with dots was known only at the start of a field.

**Fix.** A field with a year is never prose, so its record is bad. `25/01/20 EST` is still text, as `1-2-34 Shibuya` must be.

**Test.** Rows of `UntypedTest.timeThatCannotBeReadIsNotOrderedByItsCharacters`, seen to fail without the fix. Nobody else has checked the fix.

**Since then** [stated types](../../decisions/stated-types.md) have replaced this fix, its cost and its tests.
