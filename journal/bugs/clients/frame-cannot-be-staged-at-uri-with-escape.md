# A frame could not be staged at a URI with an escape

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** The job was refused for a missing file.

**Cause.** pyarrow decodes `%20`, and the cluster does not.

**Fix.** The cluster gets the decoded path, without pyarrow's query. That was run only with `file://`.

**Test.** `test_a_frame_is_staged_at_a_uri_with_an_escape`, seen to fail without the fix.

**Cost.** None.
