# Python could not read a few rows of a table with one large row

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `python-refuses-a-few-rows-of-a-table-with-one-large-row`. `get_all` and `top` asked for up to 8 rows without looking at the table, but a request may read only 2 if a row has 4 MiB.

They now look from 3 rows on, which costs calls for 3 to 8 rows one more request. `test_few_rows_are_not_asked_for_at_once_if_they_are_large` shows it.
