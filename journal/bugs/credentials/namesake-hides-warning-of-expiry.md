# Another holder of the same name hid a warning of expiry

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, as `namesake-hides-warning-of-expiry`. Once `search/prod` was granted, `status` no longer said that `billing/prod` ended in five days.

**Cause.** Any later grant of a name was taken for a replacement, and the usual name is the last part of a path.

**Fix.** `grant` records with the authority which credentials it has replaced. Those that were replaced by a copy from another directory, or under 0.2.0, are warned of until they are revoked or expire.

**Test.** `CredentialsIT.nameNeitherHidesAnExpiryNorIsJudgedWithoutTheAuthority` has the case's steps, and was not run without the fix. The case holds.
