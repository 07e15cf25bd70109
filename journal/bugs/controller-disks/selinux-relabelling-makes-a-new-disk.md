# With SELinux, every new pod of a controller could count as a new disk

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code, as what [the fix for `fsGroup`](kubernetes-fs-group-makes-a-new-disk.md) left. After all nodes had restarted, one dead worker could keep the cluster without a leader.

**Cause.** A pod that names no SELinux level gets a random one, and the container runtime relabels its volume to match. That moves the time by which a controller knows its own files.

**Fix.** The controllers' manifest names a level. The library that the runtimes use, `opencontainers/selinux`, leaves alone files that have the right label already. That is from reading its source: neither Kubernetes nor SELinux was run.

**Test.** `KubernetesManifestTest`, which checks only the manifest. **Cost:** a manifest of your own needs a fixed level too, and no other pod should use it. **Affected:** no release.
