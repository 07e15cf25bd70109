# A large input had too many splits for one message

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `large-input-has-too-many-splits`: PageRank on 3 TB of Parquet failed on any number
of workers.

**Cause.** One step told every worker its splits, paths included, and a step may carry 48 MiB. Splits never grew beyond 32 MiB of plain
text.

**Fix.** The driver sends what a load tells single workers in steps of 8 MiB, which each worker joins (`SEND_AHEAD`). The splits of a graph
also grow with its input, so that there are about 131,072 and one more for each file. The reports of all splits still come back in one
message, at some tens of bytes each, so an input of very many files (by estimate, about a million) can still exceed it.

**Test.** `LimitsTest.theListOfSplitsMayBeLargerThanAMessage` and `ScanTest.aVeryLargeInputGetsLargerSplitsAndNotMore`.

**Cost.** A new kind of step in the protocol between processes of one build, and one more barrier for each 8 MiB. Not measured. No stored
format changes.

**Earlier results affected.** None: the job failed, and wrote nothing.
