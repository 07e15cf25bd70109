# A file whose name is not UTF-8 was skipped

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. The listing turned each name into a string and looked that up. For other bytes it found
nothing, and left the file out (`file-with-non-utf8-name-is-skipped`).

Such an entry is now listed as unreadable, and an input that includes it is refused with its name. `ListingTest` shows it. There is no cost.

Results lack the records of such files and directories.
