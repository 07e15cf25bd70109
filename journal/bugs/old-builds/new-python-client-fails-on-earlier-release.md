# The Python client could not scan, cancel or resume on a cluster of an earlier release

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the fixes, as `new-python-client-fails-on-earlier-release`. No release had this bug.

**Cause.** The fixes for [repeated requests](../clients/repeated-request-reaches-later-job.md) and [old snapshots](../controller-disks/scan-of-erased-clusters-snapshot.md) made the client need an endpoint and a field that earlier nodes lack.

**Fix.** Without them, it asks as it did before.

**Test.** `test_earlier_release.py`.

**Cost.** None. **Affected:** nothing.
