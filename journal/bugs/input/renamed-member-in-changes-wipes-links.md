# A renamed member in changes wiped links

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients. JSON changes with `links` in place of `outlinks` emptied their pages, if another path had the column.

**Cause.** Any of a job's files vouched for a column.

**Fix.** A batch of JSON that lacks the column and has another list is refused. One without any list is still read, since a night of failed fetches looks so.

**Test.** `LinkRulesTest.changesWhoseLinksHaveAnotherNameWipeNoLinks`, seen to fail without the fix.

**Cost.** The driver reads each such batch up to its first links. A renamed target that is no list is not noticed.
