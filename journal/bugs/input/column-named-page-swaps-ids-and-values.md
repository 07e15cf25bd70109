# A column named page swapped ids and values

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. `--start` with the columns `doc_id` and `page` failed.

**Cause.** An earlier fix took the second column for the ids by its name alone.

**Fix.** It does not if that name is a plural, the first ends in `_id`, or only the first has a type for ids.

**Test.** `AmbiguousTextTest.valuesThatAreNamedLikeIdsDisplaceNoIds`. Only the case was seen to fail without the fix.

**Cost.** None.
