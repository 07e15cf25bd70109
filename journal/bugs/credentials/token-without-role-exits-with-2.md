# `status --token` exited with 2 for a client's role

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools. A request beyond a role is promised to exit with 1.

**Cause.** The command asks no node, and the error for the missing secret counted as bad input.

**Fix.** It checks the role first. **Test:** `HttpApiIT.tokenIsForbiddenToAClient`.

**Cost.** None. **Affected:** nothing; no token was given away.
