# Revoking a directory missed credentials that a copy had replaced

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for replaced credentials](revoke-by-directory-misses-replaced-credentials.md).

**How it showed.** New credentials were copied over those of a granted directory, as the guide says. `revoke` of the directory exited with 0, and the earlier ones still worked (`revoke-misses-credentials-replaced-by-copy`).

**The cause.** Only `grant` noted what it replaced, and a directory with `replaced/` was taken to have a note of everything.

**The fix.** `grant` also notes the credentials that it writes. If the present ones have no note, they were copied in, and `revoke` also exits with 1 and lists any other earlier ones of their name.

**The test.** `CredentialsTest.credentialsThatWereReplacedByACopyAreStillHeld`. Tests that imitate an earlier release now remove the note too.

**The cost.** A directory of an earlier build has no such note, so revoking it exits with 1 while earlier namesakes are valid. Credentials that were copied in and then replaced by a copy with another name leave no trace: revoke those by name.
