# A first redirect of two plain words reversed all the others

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of b3ba536c, which caused it. No release has it. The first record `Location Address` was taken for a header with the new id first. `Final_Fantasy Original_Sin` was refused.

**Cause.** A word for a direction beside any known noun made a header, and any two such words made a doubt.

**Fix.** Beyond the names that were known before, a header needs two names that differ only in age. With text ids, a line is refused only if the newer comes first, and its other words are the same or all known.

**Test.** `AmbiguousTextTest.firstRedirectMayHaveWordsForNewAndOld`, and the case of this name.

**Since 2027-01-10,** with [bound dialects](../../decisions/bound-dialects.md), a header with other names than the published ones, such as `new-item,old-article`, needs `--redirects-columns`, and so does `Final_Fantasy,Original_Sin` (`redirectsUnderOtherNamesNeedTheirColumnsStated`).
