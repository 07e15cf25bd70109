# Cluster directories were readable by every user

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the core, in `cluster-directory-is-readable-by-everyone`.

**Cause.** Only `credentials/` and `authority/` got the mode 700, and not the directory, in which `zookeeper.properties` holds passwords.

**Fix.** Making a cluster and granting credentials give the directory the mode 700, or log why they cannot.

**Test.** `CredentialsTest.onlyTheirOwnerCanEnterClusterDirectories`.

**Cost.** None.

**Affected.** Existing directories keep their mode: run `chmod 700` on them. Tessera's own keys were not exposed, but files that an operator added may have been.
