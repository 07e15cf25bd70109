# A .npy file of no bytes was skipped

Date: 2027-01-06. Status: fixed.

A tester of the clients and connectors found it. Only compressed and Parquet files were known never to be empty, so such a file gave no
split, and later vectors took its numbers (`npy-cut-to-no-bytes-is-skipped`).

It is now refused as damaged. `ListingTest` shows it. There is no cost. Results from such an input lack that file's vectors.
