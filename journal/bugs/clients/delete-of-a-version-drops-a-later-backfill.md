# `DELETE` of a version dropped a later backfill

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** A version that had since been published with `--no-promote` went too.

**Cause.** Only the live version was compared.

**Fix.** A drop names the greatest version that its client saw, and is refused if a later one would go too.

**Test.** `RetriesTest.dropOfATableIsRefusedIfItHasALaterVersionToo`, seen to fail without the fix.

**Cost.** HTTP clients must name the greatest version.
