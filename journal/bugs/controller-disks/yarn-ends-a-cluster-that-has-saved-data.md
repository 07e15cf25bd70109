# A cluster on YARN was ended, with its data, though nobody had asked

Date: 2027-01-09. Status: fixed in part.

**Found by** an independent reading of the manual and the code. YARN deletes all that a cluster has saved when its application ends.

**Causes.** Two failures of the application master within 10 s ended it, which any outage of HDFS could bring about during a restart. And a `yarn up` that failed, as when one worker found no room, removed a cluster that had been taking jobs for ten minutes.
After a year the containers' credentials expired, and they cannot be replaced.

**Fix.** Failures count towards YARN's limit only within 1 ms, so never. `up` itself gives up on a master that keeps failing. It leaves the cluster running if that has saved something, or has answered once and cannot be asked now. It also says when a queue will end the application.
Credentials last 20 years there unless `--valid-for` is given; they open only this cluster, and `down` deletes its authority.

**What is left.** [Other ways in which YARN ends an application](yarn-ends-a-cluster-unasked.md).

**Tests.** In `YarnIT`, `clusterOutlastsMastersThatFailOneAfterAnother` and `upThatFailsLeavesAClusterThatHasSavedSomething`, and `credentialsThatCannotBeReplacedLastForDecades`. None was run without the fix, and nothing tests the notice of a queue's limit.

**Cost.** A master that can never start is tried until `yarn down`. A leaked copy of the containers' credentials is good for as long as the cluster runs.
