# A folder beside `--state` opened a debugger port

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `debug-folder-beside-state-opens-debugger`.

**Cause.** A node started its children with a debugger agent if `throwaway-debug` lay beside its state directory, where other users may be able to write.

**Fix.** A node does so only if its own environment says so, which `run --debug` arranges for its private cluster.

**Test.** `ByHandIT` makes that folder, and `DebugIT` shows that `--debug` still works.

**Cost.** None.

**Affected.** Another user of a machine who could write beside a node's state directory could run code as the node's user. If such a folder exists, renew the cluster's credentials.
