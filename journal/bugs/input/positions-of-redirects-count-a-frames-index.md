# Positions in a frame of redirects counted its index

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `positions-of-redirects-count-a-frames-index`. With `redirects_columns=[0, 1]` a named index was column 0, so no redirect applied. The Python client took positions only from `columns`.

Each input now takes them from its own option. `test_positions_of_redirects_do_not_count_a_named_index` shows it.
