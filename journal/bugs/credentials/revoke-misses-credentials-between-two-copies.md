# Revoking a directory missed credentials that lay between two copies

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for copied credentials](revoke-misses-credentials-replaced-by-copy.md).

**How it showed.** A directory's credentials were replaced twice by a copy. `revoke` of it through a node's directory exited with 0, and the middle ones still worked (`revoke-misses-credentials-between-two-copies`).

**The cause.** Only the authority can list earlier credentials of a name, and without it the command said nothing.

**The fix.** It revokes what it knows of, and then exits with 1 and says to repeat it with the authority.

**The test.** CI runs the case.

**The cost.** It does so for any directory of an earlier build too.

**A copy of a whole directory** brought its own note, and so hid them too. `grant` now also notes a hash of the place where it wrote. A directory that is somewhere else is treated as one whose notes may be incomplete.
`CredentialsTest.copyOfAWholeGrantedDirectoryHidesNoEarlierCredentialsOfItsName` shows it.

**What cannot be fixed.** Credentials of another name that were copied in and then replaced leave no trace: the directory and the authority are the same, byte for byte, as if that had never happened.
Any valid credentials might have been there, so the only safe rule would revoke them all. The manual therefore promises the credentials that are in a directory and those that were granted there.
The command [now exits with 1](revoke-misses-copied-credentials-of-another-name.md) in that case, and lists them.
