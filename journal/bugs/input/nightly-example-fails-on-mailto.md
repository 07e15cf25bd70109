# The nightly example failed on one `mailto:` link

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, by reading. The example's step with `--by host` took such a link for a bad record, and no option reached that step.

**Cause and fix.** Every real crawl has such links, so that step now skips any number of them. `import` still refuses malformed input.

**Test.** The second night of `PythonIT.nightlyPipelineReordersTheFrontierAndCanBeRetried` has one. **Cost:** none. **Affected:** no result.
