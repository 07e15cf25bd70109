# Revoking from an older copy of the authority locked the cluster out

Date: 2027-01-09. Status: fixed.

**Found by** a tester of [the fix that changes ZooKeeper's password](revoked-node-keeps-the-dashboards-token.md), which caused it. No release has it.
The authority's `secret.pem` was damaged, or from a backup. A second revocation said to copy it over every copy of the password in use.

**Cause.** Nothing compared the file with that password.

**Fix.** The leader [tells a hash of the secrets in use](lost-new-secret-keeps-the-token-for-ever.md). The command adds to no file that lacks them, and exits with 1.

**Test.** The case of this name. **Cost:** with an outside ZooKeeper, the token too changes only through the authority.
