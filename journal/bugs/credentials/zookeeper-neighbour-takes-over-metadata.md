# Another user of a shared ZooKeeper could take over the metadata

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `zookeeper-neighbour-takes-over-metadata`. A client without a password made the cluster's root first, and could then erase jobs. It could also delete the leader's seat and take its place.

**Cause.** The controllers never looked at who had made the root. The seat lay beside the root, where anyone may delete, and gave its name away before the root existed.

**Fix.** Each session makes the root, with its children, before anything else, or checks the access lists of what it finds. It refuses a root that anyone else made or can touch, and commands say so. The seat now lies inside the root.

**Tests.** `LeadershipTest.rootThatAnotherUserMadeIsRefused` and `otherUsersOfTheEnsembleCanRemoveNeitherTheSeatNorTheRoot`.

**Cost.** Five more reads for each session, not measured. Controllers of this build and of an earlier one use different seats, so stop all of the old before starting the new; the fence keeps the store right even if you do not.

**Earlier data.** A root that the controllers made is accepted as before. If yours is now refused, someone else could read and change it.
