# What revoking a node replaces

Date: 2027-01-09. Status: standing.

**Problem.** A revoked node kept `secret.pem`, and with it [the dashboard's token and an outside ZooKeeper's password](../bugs/credentials/revoked-node-keeps-the-dashboards-token.md). Only the chosen options were built.

**The token.**

- Derive it from the list of revoked serials: the revoked node knows that list.
- Change it at every revocation: revoking a reader would stop every scraper for nothing.
- Record a salt in the same write as the revocation: a revoked controller still gets that write, as a member of the ensemble.
- Chosen: the command sends a random salt once the node is revoked. The leader tells it only to nodes, and a dashboard asks before it shows any data, so one that was cut off cannot go by an old salt. Without a salt the token is as before, so an upgrade stops no scraper.

**The password.** A salt in the metadata cannot guard the metadata.

- Pass a salt from node to node, and keep it on their disks. With an outside ensemble, controllers need no lasting disks; losing them would then lose the metadata too.
- Chosen: `secret.pem` gains a secret. A session gives all passwords that it knows, and admits only the newest to every znode, so a change that is cut short can go on. Only the authority's directory adds secrets, or two copies could go separate ways. Each has a checksum, since a password from one damaged copy would shut out all other controllers.

With an outside ensemble the leader tells a hash of the secrets that it uses, so the command [can tell a file that is behind](../bugs/credentials/revoking-from-an-older-authority-locks-out-the-cluster.md). Going by the hash that the last revocation recorded [failed once its file was lost](../bugs/credentials/lost-new-secret-keeps-the-token-for-ever.md).

The price is a file to copy, as after `cluster renew`.
