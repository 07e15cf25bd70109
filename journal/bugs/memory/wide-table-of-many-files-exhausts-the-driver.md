# A wide table of many files exhausted the driver

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of large inputs. 100,000 files of 152 columns filled its heap.

**Cause.** Each file had its own list of the table's columns, which was encoded again in each task.

**Fix.** Files share one list, and hold only their partition's values. The list goes to workers once for each stage.

**Test.** `ScanStageTest.columnsOfATableAreSentOnceAndNotWithEachFile`, seen to fail without the fix.

**Cost.** None known.
