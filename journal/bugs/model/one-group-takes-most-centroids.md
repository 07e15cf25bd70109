# With probes, one group took most centroids

Date: 2027-01-10. Status: fixed.

A centroid that has averaged unrelated vectors lies near the middle, and in many dimensions is then the nearest for nearly all others. As the seed of a group it took 31,862 of 40,000.
The rounds hid this, since a vector also tries its previous centroid. Labels without one cost 4.7 times the exact ones.

A trial now decides whether all groups' centres lie at one radius ([the numbers](../../decisions/kmeans-on-a-sample.md#groups)). `GroupsTest` shows it. Results with `--probes` change.
