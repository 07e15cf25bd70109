# Relative links of WAT missed their pages

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. Without `--normalize`, `/caf%c3%a9/` led to a new page, and not to the one that was fetched.

**Cause.** Resolving a link also normalized it.

**Fix.** It now only joins the two, and removes dot segments and the fragment.

**Test.** `PagesWithoutLinksTest.relativeLinksOfWatKeepTheirSpelling`, seen to fail without the fix.

**Cost.** Resolving uses regular expressions; it was not timed.
