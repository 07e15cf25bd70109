# `cluster renew` could not replace damaged credentials

Date: 2027-01-09. Status: fixed.

**Found by** reading the code. With a damaged key or certificate the command said "copy the cluster directory again", even in the authority's directory, which has no other copy.

**Cause.** It read the old credentials to word its advice, before it looked for the authority.

**Fix.** It needs them only if there is no authority. `secret.pem` still has to be copied from a node.

**Test.** `CredentialsTest.renewingReplacesDamagedCredentials`, which failed without the fix. **Cost:** none.
