# Kubernetes could evict a second controller before the first voted

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools, as `kubernetes-budget-evicts-second-controller`. When machines were drained in turn, the cluster had no leader until the second controller was back.

**Cause.** A controller was ready as soon as its port was open, and a disruption budget ignores `minReadySeconds`. At a new address it took up to 24 s to vote.

**Fix.** The readiness probe asks `/health/ready`, which answers 200 only while that controller votes. The first fix only delayed the probe by 90 s, so one that took longer still counted as ready.
That delay stays, as a margin for an emptied controller to fetch its jars, which the probe does not check.

**Tests.** `ReadinessIT`, and `KubernetesManifestTest.controllerIsReadyOnlyWhileItVotes`. Neither was run without the fix, and no real Kubernetes was run.

**Cost.** While the cluster has no majority, no controller is ready, and a drain evicts none. **Affected:** no results or stored data.
