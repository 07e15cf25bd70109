# Published centroids made the cluster refuse every job

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `published-centroids-make-the-cluster-refuse-every-job`. Nine versions with 15 MiB of centroids filled the metadata store. Nothing bounded the catalog's records, and the next submitter was charged for them.

Tables and graphs now have 96 of the 128 MiB, and the job whose result would exceed that is the one that fails. A result that takes no more than it retires always has room, and beyond 112 MiB retired versions go at once.
Keeping such files on the workers would lift the limit for centroids, but not for the manifests of graphs with many columns, which need the same bound.

It costs those jobs their work, since the refusal comes at their end. A restore is not counted against the limit. `KeptGraphsTest.tableWhoseFilesWouldFillTheMetadataStoreIsRefusedAndOtherJobsGoOn` shows it.
