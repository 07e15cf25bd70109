# `--redirects` under a header such as `New Address,Old Address` led backwards

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fixes after 83fa6cce. So did `newPath,oldPath`, `NEW_PAGE_PATH,OLD_PAGE_PATH` and `new_url,current_url`.

**Cause.** Each spelling had a pattern of its own, and `current` counted as new even beside `new`.

**Fix.** `RedirectColumns` splits any name into words, which may give it an age: old, current or new. Two names of known words that differ only in age choose the columns. A broader rule [chose a third column](redirects-lead-to-a-third-column.md) and [took redirects for headers](first-redirect-of-two-plain-words-reverses-all.md).
If the newer comes first, and the other words are the same but unknown, the line may be a redirect, as `New_Testament Old_Testament` is. With text ids in text or CSV it is then refused; elsewhere it can only be a header. A table with two readings, such as `id,old_path,new_url`, is refused too.

**Test.** In `AmbiguousTextTest`: `redirectsLeadFromTheOldColumnToTheNew`, `newBeforeOldAmongUnknownWordsIsAHeaderOnlyIfItCannotBeARedirect` and `redirectsWithTwoPossibleStartsAreRefused`, seen to fail without the fix, and the case of this name.

**Cost.** With text ids, `newSku,oldSku` must be renamed, and a first redirect such as `New_Delhi Delhi` needs the line `from to` above it. Names with digits or slashes, or in another language, give no direction, and are read in order.

**Since 2027-01-10,** with [bound dialects](../../decisions/bound-dialects.md), only published names choose the direction. The tests are `redirectsLeadFromTheOldColumnToTheNew` and `redirectsUnderOtherNamesNeedTheirColumnsStated`.
