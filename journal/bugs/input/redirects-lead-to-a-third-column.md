# Redirects led to a third column

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of b3ba536c, which caused it. Under `url,redirect_url,final_title`, pages were redirected to their titles. Before, the file was refused.

**Cause.** `redirect_url` gives no direction and so counted for nothing, and any two known names were paired.

**Fix.** The names that were known before b3ba536c decide as they did. Other names count only if two differ in nothing but their age, and no others may be the ends. `url,redirect_url,target_host`, which the earlier rule misread too, is refused.

**Test.** `AmbiguousTextTest.redirectsDoNotLeadToAColumnOfSomethingElse`, and the case of this name.

**Cost.** Headers such as `path,status,final_path` are refused again, and need `from` and `to`.
