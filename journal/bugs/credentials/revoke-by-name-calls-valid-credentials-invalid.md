# Revoking by name called valid credentials invalid

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, as `revoke-by-name-calls-valid-credentials-invalid`. From a node's directory the command said that the name had no valid credentials, and they went on working.

**Cause.** A missing authority was taken for one that had issued nothing.

**Fix.** The command says that only the authority knows names, and what to do. No other place has that list: nodes see a client's certificate only while it is connected.

**Test.** `CredentialsIT.nameNeitherHidesAnExpiryNorIsJudgedWithoutTheAuthority` has the case's steps, and was not run without the fix. The case holds.
