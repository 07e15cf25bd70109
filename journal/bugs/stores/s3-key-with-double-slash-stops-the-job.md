# An S3 key with two slashes in a row stopped the job

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of odd files. `links//part-1` was "no such file".

**Cause.** Half a surrogate pair stood for the empty name. Messages are UTF-8, which made it `?`.

**Fix.** The noncharacter U+FDD0 stands for it, and a listed name of nothing but those gets one more.

**Test.** `S3FilesTest.keyWithAnEmptyNameSurvivesTheWayToAWorker`, seen to fail without the fix.

**Cost.** None.
