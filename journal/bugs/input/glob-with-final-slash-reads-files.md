# A glob with a final slash also read plain files

Date: 2027-01-06. Status: fixed.

A tester of the clients and connectors found it. The slash was dropped from the option, and ignored by the glob, so `day=*/` also read a
file `day=1.merged` (`glob-with-final-slash-reads-files`).

It is now kept after a wildcard, and matches only directories. `ListingTest` shows it. There is no cost.

Results of such a glob include any files that lay beside the directories and matched.
