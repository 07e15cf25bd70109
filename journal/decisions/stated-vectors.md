# Headers and ids of vectors are stated

Date: 2027-01-10. Status: in use.

**The problem.** `NumberedHeader` weighed whether `0,1,2` was pandas' header or a vector, by the vectors' length, their digits and the number of lines. It still read the header above a small grid as a point.
A first column whose name was unlike the rest, as in `age,x,y`, was taken for ids. GloVe's word `#` vanished as a comment. word2vec's text could not be read, nor Spark's JSON unless a sparse vector came early.

**The decision.** `VectorLayout` reads a file by [a few published rules](../../docs/storage.md#vectors). `VectorDoubts` refuses what has a second reading, and names the option.

| Question | Chosen | Rejected |
|---|---|---|
| Ascending whole numbers as a first line | Refused in CSV and TSV. Between spaces, only if they count from 0 or stand above fractions | Refusing them between spaces too: pandas seldom writes that, and most typed examples begin so |
| Whole numbers as a first column | A dimension, but refused if they are distinct beside fractions, or ascend for 20 lines | Refusing any that ascend: `1,1`, `2,2`, `8,8` is an ordinary example |
| A vector that starts with `#` | A vector, where ids are words | A refusal: GloVe has every other sign as a word too, so no `--comment` could settle it |
| word2vec | Known by its bytes: two whole numbers, above a line with one more field than the second says | An option. No other file of vectors can begin so |
| Spark's JSON | A struct with `type` and `values` may have `indices` and `size` in any line | Reading on until a sparse vector shows them |

**What is left.** word2vec's count is not compared with the vectors, since people take the head of such files. Row numbers with gaps before fewer than 20 vectors of whole numbers are a dimension, as the manual says of any first column of numbers.

**Tests.** `VectorFormatsTest`, and `ExportedFilesTest.firstVectorOfAscendingWholeNumbersNeedsAnOption`.
