# Kubernetes could evict a second controller before the first voted

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools, as `kubernetes-budget-evicts-second-controller`. When machines were drained in turn, the cluster had no leader until the second controller was back.

**Cause.** A controller was ready as soon as its port was open, and a disruption budget ignores `minReadySeconds`. At a new address it took up to 24 s to vote.

**Fix.** The readiness probe begins after 90 s. That is a margin, and no proof that the controller votes: one that takes longer still counts as ready.

**Test.** `KubernetesManifestTest.controllerIsNotReadyBeforeItHasHadTimeToVote`. No real Kubernetes was run.

**Cost.** Each controller is ready 90 s later, so rolling updates and drains take longer. It serves meanwhile. **Affected:** no results or stored data.
