# A revoked node keeps the dashboard's token

Date: 2027-01-09. Status: open.

**Found by** an independent check of limits and credentials, which confirmed what the manual admitted.

**Cause.** The token, and the password for an outside ZooKeeper, come from `secret.pem`, which every node has and nothing replaces.

**Fix.** None yet. A plan for the token: revoking a node records a random salt with the leader, which only valid nodes can ask for. `status --token` would then need a leader, and scrapers a new token. The password needs a way to replace the secret.

**Test.** `revoked-node-keeps-the-dashboards-token`, which is expected to fail.
