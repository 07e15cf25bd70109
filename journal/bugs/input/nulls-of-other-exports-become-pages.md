# The nulls of other exports become pages

Date: 2027-01-10. Status: open.

**Found by** an independent check of the rules for crawls. 0.4.0 has it too. jq's `null`, Python's `None` and pandas' `nan` for a missing target rank first in a crawl, and `NULL` in `--vertices` is a page.

**Cause.** Only `NA` and `NULL` are taken for nulls, and only in links.

**Tried.** Taking all of those words for nulls failed 9 of the 18 tests of `RoundTripTest`, whose crawls have a page named `null`, as real ones do after a script's mistake. No option could then have that page read. The change was undone.

**Left to try.** Refuse such a target among the first links, with an option for each reading.

**Test.** The case of this name, which is expected to fail.
