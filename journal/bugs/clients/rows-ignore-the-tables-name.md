# `GET /v1/tables/NAME/rows` ignored the name

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** It returned another table's rows.

**Cause.** Only the version was sent on.

**Fix.** The version is looked up under the name first.

**Test.** `HttpApiIT.resumeDoesNotReportSuccessForATableThatHasBeenDropped`, not run without the fix.

**Cost.** One more request to the leader for each segment.
