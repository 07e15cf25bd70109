# Relative links with spaces missed their pages

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the fixes to inputs. In WAT, `a b.html` and `/café/` no longer led to the pages that were fetched.

**Cause.** An earlier fix kept all of the spelling, though a crawler must escape those characters.

**Fix.** They are escaped. Existing escapes stay as they are.

**Test.** `PagesWithoutLinksTest.relativeLinksOfWatKeepTheirSpelling`. Only the case was seen to fail without the fix.

**Cost.** A crawler that records pages unescaped needs `--normalize`, as in 0.2.0.
