# Listing a graph with many columns stopped the leader

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `listing-a-graph-with-many-columns-stops-the-leader`. With 1,024 columns on 1,200 partitions, one `graph list` held the leader's loop for over 100 s. Each column passed over all the chains of its version, and `graph get` and each job were sent a part for every column and partition.

A version now indexes its pieces once, when it is saved or inherited. Columns that one job saved share one list of parts, also in the reply. So a request costs the sum of columns and partitions, and not their product.
The manifest itself still has a chain for each column and partition. `KeptGraphsTest.columnsOfOneJobShareTheDescriptionOfTheirParts` shows the size of the reply, and the case the time.
