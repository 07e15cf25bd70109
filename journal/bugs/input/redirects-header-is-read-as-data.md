# The header of the redirects was read as a redirect

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the graph jobs. With `to-url,from-url` every redirect was applied backwards.

**Cause.** A header was detected only if its names were plain words.

**Fix.** Names that give source and target make a header however they are spelt, and so does a pair such as `moved_to,moved_from`, which is then refused for its order. `page-url` is a header of `--vertices`.

**Test.** `LinkRulesTest.headerOfRedirectsIsUnderstoodAsThatOfLinksIs` and the two after it, seen to fail without the fix.

**Cost.** None.
