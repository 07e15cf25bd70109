# Revoking a directory missed copied credentials of another name

Date: 2027-01-09. Status: fixed.

**Found by** a tester of [an earlier fix](revoke-misses-credentials-between-two-copies.md). Credentials were copied into a granted directory, and then others over them. `revoke` exited with 0, and the first still worked.

**Cause.** The command saw that the present credentials had been copied in, but doubted only those of their name.

**Fix.** It then doubts all valid credentials, except nodes' if the directory has no `secret.pem`. It revokes what is certain, lists the rest and exits with 1. Revoking those too would shut out other holders for good.

**Test.** `CredentialsTest.credentialsOfAnotherNameThatWereCopiedInAndReplacedAreStillHeld`, which failed without the fix, and the case of this name.

**Cost.** Revoking such a directory exits with 1 while any other client is valid. Revoking by name or serial exits with 0. A directory that was replaced as a whole, or was given its granted credentials back, shows no such copy.
