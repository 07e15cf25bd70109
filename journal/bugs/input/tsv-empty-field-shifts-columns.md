# Tab-separated files were split at spaces

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. Three cases show it. Jobs that read every column split at runs of blanks, so `1<TAB><TAB>7` was
the edge from 1 to 7, and a null weight was 1 (`tsv-empty-field-shifts-columns`). A job's own records fell back to spaces in any line with
too few tabs (`tsv-line-without-tab-is-split-at-spaces`). And `--start` refused the job's own output if ids had spaces
(`tsv-ranks-with-spaces-do-not-read-back`). Tabs were honoured only where unread columns made it plain that they mattered.

Now a file whose name or header says that it is tab-separated is split only at tabs, by every reader. One exception keeps valid input valid:
edges between spaces in a file named `.tsv` are still read, if ids are numbers or the file's start has no tab. With `--rows`, a line that
starts with a tab is a bad record. `TabsTest` shows all of these.

Costs: a `.tsv` file that aligns its columns with several tabs now has bad records, and with text ids a space within a line that has tabs is
part of an id. With text ids each split of such a file also reads the file's first 32 KiB. Speed was not measured; the loop for unweighted
numeric edges is unchanged.

Results and saved graphs are wrong if they came from tab-separated files with empty fields, or with spaces in fields.
