# A late delete could remove a later output on some S3 stores

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent reading of the manual's caveats.

**How it showed.** On a fake S3 that ignores both `If-Match` and the expiry of signatures, a former leader's delete removed a file that was written after its commit.

**The cause.** Such a store has no delete that can be taken back, and nothing refused it.

**The fix.** A claim that would replace an output tries both on an object of its own, and is refused if neither works. A first output there is still written.

**The test.** `S3FilesTest.nothingIsOverwrittenInAStoreThatIgnoresExpiryToo`. It replaces the test that showed the loss, whose claim was accepted.

**The cost.** On such a store, the old output must be removed by hand. Elsewhere a claim with `--overwrite` takes two to five more requests.
