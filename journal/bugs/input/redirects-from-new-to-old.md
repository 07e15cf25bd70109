# Redirects under `new_url,old_url` were applied backwards

Date: 2027-01-09. Status: fixed.

**Found** by reading the parsers. The header passed for a record, or its columns were read in order.

**Cause.** Only words such as `from` and `to` gave a direction.

**Fix.** For redirects, so do `old`, `original`, `new`, `final`, `canonical` and the like. A line in the usual order, such as `old new` or `Source_language Target_language`, stays a record, which does no harm if it was a header.

**Test.** `AmbiguousTextTest.redirectsLeadFromTheOldColumnToTheNew`, seen to fail without the fix.

**Cost.** A first record `new old` is taken for a header. Names outside the list are still read in order.
