# A running Python client never learnt of five controllers

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `running-python-client-never-learns-of-five-controllers`. The client read `cluster.properties` once. After the cluster had grown, it failed while two of the first three controllers were down, even with the new file.

It now reads the file again whenever an attempt fails, and takes any controllers that were added. It still does not learn them from the cluster, as Java's does. `test_controllers_that_were_added_to_the_file_are_asked` shows it.
