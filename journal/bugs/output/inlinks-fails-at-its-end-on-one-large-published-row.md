# inlinks failed at its end on one large published row

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `inlinks-fails-at-its-end-on-one-large-published-row`. A page with 12,000 sources failed the job after its load.

**Cause.** A row could take 960 KiB, and nothing compared `--top` with that.

**Fix.** A row may take 4 MiB, the size of a segment. A `--top` that it could not hold, at 128 bytes a URL or anchor, is refused before the load. A page whose sources are longer on average can still fail the job, and the error now names it. Cutting its list short would have been a wrong answer.

**Test.** `InlinksTest.publishedRowMayListTensOfThousandsOfUrls`, and the test after it. They failed without the fix.

**Cost.** With `--publish`, a very large `--top` is refused even for a small graph.
