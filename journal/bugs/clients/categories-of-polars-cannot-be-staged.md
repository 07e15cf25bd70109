# A Polars frame with categories raised an Arrow error

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be. Polars gives categories as a dictionary of string views, which pyarrow cannot write to Parquet.

The client now casts those to dictionaries of strings, also within lists and structs. `test_categories_as_polars_keeps_them_are_read` shows it.
