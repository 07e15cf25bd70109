# With one of three DataNodes down, only HDFS's superuser could save

Date: 2027-01-10. Status: fixed.

**Found by** a backup as an ordinary user, on real processes. Our tests had HDFS's permissions turned off.

**Cause.** Two copies are enough only while fewer than three DataNodes answer, and only the superuser may list them. A refusal counted as three.

**Fix.** Any user sees which DataNodes the NameNode offers for a block. Two copies are enough if it had no third for the file's last block, and fewer than three of those that it has offered in 15 minutes answer. The first condition keeps a writer that has met only three DataNodes of many from settling for two.

**What failed.** The first version probed the DataNodes only once the NameNode had offered two. But Hadoop's client drops a dead DataNode from a pipeline without asking for another block, so that never happened. Only the test on real HDFS showed it.

**Cost.** A third DataNode that answers but is never offered, as when it is full, does not count for an ordinary user.

**Test.** `SavedCopiesTest.ordinaryUserSavesTwoCopiesOnlyIfNoThirdDataNodeIsOfferedOrAnswers`, and `HdfsIT.irreplaceableFileGetsAsManyCopiesAsThereAreDataNodes`. The tests in `verification/interop` now run as an ordinary user.
