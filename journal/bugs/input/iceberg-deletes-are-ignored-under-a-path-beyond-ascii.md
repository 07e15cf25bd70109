# Iceberg's position deletes were ignored under a path beyond ASCII

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of large inputs. Under `données/links`, deleted links were ranked, with exit status 0.

**Cause.** The path in a file of deletes was decoded as ISO-8859-1, and compared with one that Iceberg had decoded as UTF-8.

**Fix.** Both are compared as bytes.

**Test.** `DeletedRowsTest.positionsApplyToAPathBeyondAscii`, seen to fail without the fix.

**Cost.** None.
