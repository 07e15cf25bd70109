# A staging directory gave a frame columns

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. A directory named `weight=5` set the weights of a frame.

**Cause.** Every such directory above a file supplies a column.

**Fix.** A staged frame gets none.

**Test.** `ExportedFilesTest.stagingDirectoryGivesAFrameNoColumn`.

**Cost.** None.
