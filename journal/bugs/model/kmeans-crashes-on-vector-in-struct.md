# k-means crashed on vectors in a struct

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. The length of a Parquet list was known only for top-level columns, so `--columns
item.embedding` ended in an exception (`kmeans-crashes-on-vector-in-struct`).

It is now counted for nested fields too, and such vectors are read. `ParquetInputTest` shows it. There is no cost, and no result was
affected.
