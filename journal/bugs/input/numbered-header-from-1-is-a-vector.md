# Without `--header`, `kmeans` read the header `1,2,3` as a vector

Date: 2027-01-09. Status: fixed. The rule below was replaced by [a refusal with an option](../../decisions/stated-vectors.md), which leaves nothing open.

**Found by** an independent check of the fixes after 83fa6cce. pandas writes that header once a label has been dropped.

**Cause.** `NumberedHeader` knew only headers that count from 0 without a gap.

**Fix.** The numbers may ascend with up to a third of them left out. The test for `0,1,2` was not reused, since it would refuse typed examples such as `1,2`, `1.5,1.8`, `5,8`.
Such a line needs `--header` if a column has a fraction in each of two or more further lines, or if it has over four numbers and the next line does not ascend too, or if 20 lines follow of which none ascends or has only single digits.

**What is left.** `1,2,3` above `4,5,6` is an example as well as an export, [as `0,1` above `1,0` is](kmeans-reads-header-of-pandas-as-a-vector.md).

**Test.** Rows of `ExportedFilesTest.numberedHeaderIsRefusedWhateverColumnsAreChosen`, seen to fail without the fix, and of `ordinaryFirstVectorIsRead`; and the case of this name.

**Cost.** A real first vector of that form must be written `1,2.0,3`.
