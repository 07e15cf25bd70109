# `yarn down` deleted the keys of a running cluster

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `yarn-down-with-other-hadoop-deletes-keys`.

**Cause.** An application that the ResourceManager did not know was taken to have ended, although `HADOOP_CONF_DIR` may name another Hadoop cluster.

**Fix.** For an unknown application, `down` refuses while the cluster answers. Otherwise it needs `--discard`, unless the staging directory shows that no node was ever started.

**Test.** `YarnIT.downRefusesToDeleteAPublishedTableAndOtherwiseLeavesNothing`.

**Cost.** Clearing up after an application that YARN has forgotten takes `--discard`, and 5 s more.

**Affected.** That cluster's credentials, authority and staging directory were deleted.
