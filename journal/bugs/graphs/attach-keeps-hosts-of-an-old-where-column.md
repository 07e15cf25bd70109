# `--attach` kept a graph of hosts whose condition's column had changed

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `attach-keeps-hosts-of-an-old-where-column`. `import --where 'spam < 0.5' --by host --attach` exited with 0 after `spam` was replaced.
The commit let go of every column that the new graph did not carry over, and a graph of hosts carries none.

The job now also keeps its pins of the columns that it named. That costs nothing. `KeptGraphsTest.attachingNoticesAColumnThatChoseThePagesOfAGraphOfHosts` shows it.
