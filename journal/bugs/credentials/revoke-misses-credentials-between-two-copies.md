# Revoking a directory missed credentials that lay between two copies

Date: 2027-01-07. Status: fixed in part.

**Who found it.** A tester of [the fix for copied credentials](revoke-misses-credentials-replaced-by-copy.md).

**How it showed.** A directory's credentials were replaced twice by a copy. `revoke` of it through a node's directory exited with 0, and the middle ones still worked (`revoke-misses-credentials-between-two-copies`).

**The cause.** Only the authority can list earlier credentials of a name, and without it the command said nothing.

**The fix.** It revokes what it knows of, and then exits with 1 and says to repeat it with the authority.

**The test.** CI runs the case.

**The cost.** It does so for any directory of an earlier build too.

**What is left.** Credentials that were copied in, and then replaced by a copy with another name, leave no trace anywhere. `CredentialsTest.credentialsOfAnotherNameThatWereCopiedInAndReplacedAreStillHeld` is expected to fail.
A tester of this fix found that a copy of a whole granted directory hides them too, since it brings its own note. The case `revoke-misses-credentials-before-whole-copy` is expected to fail; no fix was tried.
