# An update of vertex 0 from an empty partition failed the job

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `update-of-vertex-zero-from-empty-partition`. A kernel's updates to its
own range of a dense table are merged on the spot, and a partition without vertices described its range as "from 0 to 0". It took
an update of vertex 0 for its own, did not find the vertex, and failed the job; one valid request could do that to a serving job.

An empty partition now takes no key. `SameAnswerTest.partitionWithoutVerticesCanUpdateVertexZero` shows it. There is no cost, and
no earlier result is wrong.
