# Revoking a directory left its earlier credentials valid

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the operator's tools, in `revoke-by-directory-misses-replaced-credentials`.

**Cause.** `revoke` took only the serial that was in the directory, although granting to it again leaves the earlier ones valid.

**Fix.** `grant` notes in `replaced/` what it replaces, and `revoke` revokes those too. A directory of an earlier release has no notes. There `revoke` takes the present credentials, and exits with 1 and their serials if the authority's list has earlier ones of that name.
The first fix revoked all of that name, which shut out other holders (`revoke-by-directory-shuts-out-namesake`). A word that is both a directory and a name that it has had now means both (`revoke-takes-directory-for-a-name`). A tester of the fix found these two.

**Test.** Three tests in `ExitStatusIT`, and `CredentialsTest`.

**Cost.** A granted directory has one more folder.

**Affected.** If you revoked a directory that had been granted more than once, check `cluster credentials`, and revoke the earlier serials.
