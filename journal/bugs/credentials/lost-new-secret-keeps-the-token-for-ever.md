# A lost new secret kept the dashboard's token for ever

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fixes of revocation. No release has it, and it takes an outside ZooKeeper. `revoke` wrote a new `secret.pem`, which was lost before any controller had it. Later revocations still shut a certificate out, but exited with 1 and changed neither the token nor the password.

**Cause.** `RevokeCommand` took the token's salt for a hash of the secrets in use, but the salt changes before a controller has the new file.

**Fix.** The leader tells a hash of the passwords that it gives to ZooKeeper, and the command compares its file with that.

**Test.** The case of this name, which showed the bug without the fix.

**Cost.** If the lost file turns up and reaches a controller first, the two files go separate ways. The salt shows that there is such a file, so the command says to delete any copy of it.
