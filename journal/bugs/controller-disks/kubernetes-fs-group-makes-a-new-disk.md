# On Kubernetes, every start of a controller counted as a new disk

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](backup-copied-over-controllers-undoes-update.md), who did to the files what the kubelet does. After all nodes had restarted, one dead worker kept the cluster without a leader. Nothing was lost.

**Cause.** With `fsGroup`, the kubelet changes the owner and mode of every file at each start of a pod. That moves the time by which a controller knows its own files.

**Fix.** The controllers' manifest sets `fsGroupChangePolicy: OnRootMismatch`. The cluster starts when the files are left alone; no real Kubernetes was run.

**Test.** `KubernetesManifestTest`. **Cost:** a manifest of your own needs that line too. **Affected:** no release.
