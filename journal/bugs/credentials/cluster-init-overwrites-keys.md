# `cluster init` and `cluster up` overwrote keys

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `cluster-init-overwrites-keys` and `cluster-init-overwrites-users-key`.

**Cause.** Any directory without `cluster.properties` counted as new.

**Fix.** No cluster is made where `credentials` or `authority` exists. The two commands also refuse a directory with any other visible content, unless that is ZooKeeper's settings and key stores.

**Test.** `ClusterDirectoryTest.keysAreNotOverwrittenWhenTheSettingsAreMissing`, and `BadInputIT`.

**Cost.** What an interrupted `cluster init` leaves must be removed by hand.

**Affected.** Keys in `credentials/` and `authority/` of such a directory were replaced.
