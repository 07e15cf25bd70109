# A client of the ensemble with the controllers' subject could touch the metadata

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools, as `zookeeper-admits-same-certificate-subject`. On a user's ensemble with TLS, another program whose certificate had the same subject erased a serving job, without the cluster's password.

**Cause.** Nodes were made with `CREATOR_ALL_ACL`, which the server expands to every identity of the session, and any one of those is enough.

**Fix.** Each node's access list names only the password. A controller that finds a root of an earlier release with other identities takes them off all of its nodes.

**Test.** `LeadershipTest.neighbourWithTheSameIdentityCanTouchNothingOldOrNew`.

**Cost.** One more read for each session, and once two requests for each node; not measured. Earlier releases accept the new lists.

**Affected.** A cluster on an ensemble with TLS or Kerberos, whose identity there another program shares. That program could read and change the metadata.
