# A few new vectors could not be assigned to trained centroids

Date: 2027-01-10. Status: fixed.

`--centroids FILE --iterations 0` trains nothing, but it was refused if the vectors were fewer than the centroids (`kmeans-cannot-assign-fewer-vectors-than-centroids`).
That check now applies only to a job that trains. `StreamedVectorsTest` shows it.
