# A file with its columns in another order had its links reversed

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the clients. Of two files with the headers `buyer,seller` and `seller,buyer`, the job printed the first one's choice and read the second backwards.

**Cause.** Unknown names are read in order, for each file alone. Nothing compared the files. [Positions in JSON](positions-differ-between-parts-of-json.md) had the same cause.

**Fix.** Each file of edges or changes reports the names that positions chose. The load is refused if a file has all the names that were chosen in another, and chose otherwise. So `user,item` beside `item,tag` is still read.
To bind every file by the first one's names would be wrong where the first is the odd one.

**Test.** In `AmbiguousTextTest`: `filesWithTheSameNamesInAnotherOrderAreNotReadByPosition` and `changesWithTheSameNamesInAnotherOrderAreNotReadByPosition`, seen to fail without the fix, and the case of this name.

**Cost.** The refusal comes once the files have been read. `user,item` beside `item,user`, if both are meant in order, must be renamed. Only a file's first 64 names are compared. Redirects and lists of ids or values are not compared.
