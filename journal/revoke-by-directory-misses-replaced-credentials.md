# Revoking a directory left its earlier credentials valid

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the operator's tools, in `revoke-by-directory-misses-replaced-credentials`.

**Cause.** `revoke` took only the serial that was in the directory, although granting to it again leaves the earlier ones valid.

**Fix.** `grant` notes in `replaced/` what it replaces, and `revoke` revokes those too. For a directory of an earlier release it takes all credentials of that name, if it has the authority's list. Names alone would not do, since two holders can have one.

**Test.** `ExitStatusIT.revokingADirectoryRevokesAllThatItHasHeld`, and `CredentialsTest`.

**Cost.** A granted directory has one more folder.

**Affected.** If you revoked a directory that had been granted more than once, check `cluster credentials`, and revoke the earlier serials.
