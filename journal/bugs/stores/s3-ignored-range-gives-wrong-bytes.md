# The start of an S3 object was taken for any range of it

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. HTTP lets a server answer a request for a range with the whole object. `S3Reader` took the
first bytes of any answer, and the job ended with exit 0 (`s3-ignored-range-gives-wrong-bytes`).

It now works out from the status and headers where the answer begins, skips to the range, and refuses an answer with other bytes or another
ETag. `S3FilesTest` shows it. Behind a server that always ignores ranges, each request of 8 MiB also transfers all that lies before it.

Results are wrong if they came from objects read in several ranges through such a server. AWS and s3proxy honour ranges.
