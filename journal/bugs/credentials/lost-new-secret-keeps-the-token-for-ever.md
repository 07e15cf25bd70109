# A lost new secret keeps the dashboard's token for ever

Date: 2027-01-09. Status: open.

**Found by** an independent check of the fixes of revocation. It takes an outside ZooKeeper. `revoke` writes a new `secret.pem`, which is lost before any controller has it. Later revocations still shut a certificate out, but exit with 1 and change neither the token nor the password.

**Cause.** `RevokeCommand` takes the token's salt for a hash of the secrets in use, but the salt changes before a controller has the new file.

**Fix.** None yet. Comparing with a hash of the leader's own secrets has not been tried.

**Test.** The open case of this name.
