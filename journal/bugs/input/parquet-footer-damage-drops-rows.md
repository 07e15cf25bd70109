# Damage to a Parquet footer dropped rows

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. A footer has no checksum. One flipped bit in a row group's count of rows dropped rows, and one
in its size moved the group's middle outside every split (`parquet-footer-damage-drops-rows`).

`FooterCheck` now compares the file's count with the groups' and each group's with its columns', and requires each group to lie in the file.
`ParquetInputTest` flips every bit of a footer in turn. Each file's footer is read once more; the time was not measured. Damage that leaves
a footer consistent, such as to a column's name, cannot be found.

Results from files with such damage lack rows.
