# WAT pages in angle brackets, and long `data:` links

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the connectors, once each. Relative links stayed unresolved, and with `--normalize` a `data:` link over 16 KiB failed the job.

**Cause.** The brackets were taken for part of the URL. The length of a link was checked before whether it is a URL.

**Fix.** The brackets are removed, and what is no URL is dropped whatever its length.

**Test.** `PagesWithoutLinksTest.watPageInAngleBracketsMayHaveALongDataLink`, written with the fix.

**Cost.** None.
