# The sums of k-means outgrew a message

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. Exact sums take more words the wider the values are spread. With the most centroids and values
that span float32, they exceeded the 48 MiB of a message (`kmeans-fails-on-widely-spread-values`).

A round now carries the first 32 MiB of the sums, and a pass each further 32 MiB. `KMeansTest` shows it. Usual data needs no such pass; the
widest needs two in each round. Results keep their bits.
