# A revoked node kept the dashboard's token and ZooKeeper's password

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials, which confirmed what the manual admitted. The token opens the jobs' logs, and whoever can write to an outside ZooKeeper can run code on the cluster.

**Cause.** Both came from `secret.pem`, which every node has and nothing replaced.

**Fix.** Once a node is revoked, the command has the leader record a random salt for the token, and adds a secret for ZooKeeper's password. [The decision](../../decisions/what-revoking-replaces.md) has the options.

**Tests.** `CredentialsIT.revokingANodeChangesTheDashboardsToken`, which failed without the fix, and the case `revoked-node-keeps-the-dashboards-token`.
`LeadershipTest.newSecretShutsOutTheOldPasswordAndControllersGoOnOnceTheyHaveIt` calls a method of the fix, so it was not run without it.

**Cost.** Scrapers need the new token. A dashboard with a token asks the leader once more for each request for data, and `status --token` waits for a leader. Without a leader, a token that the dashboard has not seen gets 503. That is no bug: it may be the new token, so 401 could be false, and nothing is shown (`DashboardTest.withoutALeaderAnUnseenTokenIsNeitherAdmittedNorCalledWrong`). With an outside ZooKeeper, the operator must copy `secret.pem` to the controllers, and the old password works until the first has it.
