# A layout that seemed to fit filled the heap

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `layout-that-seems-to-fit-fills-heap`: a load ran out of heap, and finished with
less memory.

**Cause.** If 6 bytes an edge would fit, each of a group's three files was allowed the whole of the layout's room.

**Fix.** The three share one limit (`LocalFiles.createSharing`).

**Test.** `GroupFilesTest`.

**Cost.** Blocks beyond that limit are read from files.

**Earlier results affected.** None: the job failed, and wrote nothing.
