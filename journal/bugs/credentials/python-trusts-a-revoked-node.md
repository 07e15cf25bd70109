# Python and HTTP clients trust a revoked node

Date: 2027-01-09. Status: open.

**Found by** an independent check of limits and credentials, which confirmed what the manual admitted.

**Cause.** They check only the authority's signature and the expiry, and are never told what was revoked.

**Fix.** None yet. Python could fetch the list and keep it in its directory. That would not protect a client that meets the revoked node first.

**Test.** `python-trusts-a-revoked-node`, which is expected to fail.
