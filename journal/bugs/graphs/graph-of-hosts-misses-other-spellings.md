# A kept graph of hosts missed other spellings of a host

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be. `Site0.example.` was a seed for `--by host`, but not on the kept graph of those hosts, where `graph get` said that it was absent. Only the job's own options said how to read a name.

A name that such a graph lacks is now tried as a host's name. It is tried as written first, since changes may have added it so. `KeptGraphsTest.graphOfHostsTakesAnySpellingOfAHostThatItLacks` shows it.
