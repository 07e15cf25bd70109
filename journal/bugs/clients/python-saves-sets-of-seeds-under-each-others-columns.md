# Python saved sets of seeds under each other's columns

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `python-saves-sets-of-seeds-under-each-others-columns`. With a column `Set` of the numbers 0 to 11 and a list `into`, 10 of 12 sets got another's column.
The job orders sets as text, and the client made up for that only if the column was named `set` and held ints or floats.

It now takes the names in any case, and decimals too. The client does not read a file of seeds, so there a number is a name, as on the command line. `test_numbered_sets_are_named_in_the_order_of_their_numbers` shows it.
