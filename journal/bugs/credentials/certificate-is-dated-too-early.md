# A certificate was dated before the slow part of making it

Date: 2027-01-06. Status: fixed.

**Found by** the fault scenario `renewal`, [on two cores](../../checks/33b22c0c.md#renewal). Credentials that were to last 40 s had 25 s left when they were written, and expired before the next renewal.

**Cause.** `Authority.issue` read the clock first. It then made the key and loaded the library that signs, which is half of the command's time.

**Fix.** It does those first, with a trial signature that it throws away, and reads the clock last. Only one signature and four small writes follow.

**Test.** `CredentialsTest.timeToLoadTheSignerIsNotTakenFromTheValidity`. The scenario [has since held](../../checks/ffb42b58.md) with the same seed on two cores.

**Cost.** One more signature, not measured. **Affected:** no results or stored data.
