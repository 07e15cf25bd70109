# The driver could not list the promised number of files

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of large inputs. 1.5 million files filled its heap.

**Cause.** The check for files that are named twice kept several strings and entries for each. The splits were held twice while their size was chosen, and the tasks' arguments were not compressed.

**Fix.** That check keeps hashes, and asks the store again if two are equal. The first splits are dropped, and arguments are compressed. The error for a full heap names `TESSERA_DRIVER_HEAP`.

**Test.** `ManyFilesTest`, whose program was seen to run out of memory on 356f5e24. With the fix, PageRank of two million local files finished with the default heap, in 293 s on three shared cores. Jobs that read records or vectors were not run at that size.

**Cost.** Compressing the arguments, which was not timed. The driver still holds every file's path, so very long paths need more heap.
