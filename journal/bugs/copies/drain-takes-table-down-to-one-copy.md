# A drain took a published table from three copies to one

Date: 2027-01-06. Status: fixed.

A tester of the operator's tools found it: `drain-takes-table-down-to-one-copy`. A table was published on two workers and later got its third copy. Two drains then left it on one disk.

**Cause.** The least number of copies came from those that the table was published with.

**Fix.** The repair that gives a table all its copies records that too.

**Test.** `CopiesTest.tableThatGotItsThirdCopyLaterIsNotDrainedDownToOneByAnyLeader`.

**Cost.** One more entry in that write. No format changes.

**Earlier data.** `table list` shows the copies of a table that was drained so far. It gets more when workers come.
