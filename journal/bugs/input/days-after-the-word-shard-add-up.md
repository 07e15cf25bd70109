# Days after the word `shard` added up

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `days-after-the-word-shard-add-up`. `shard-0-20270104090000.tsv` and the next day's file were one batch, since all that followed the word was taken for the part's number.

Files now [add up only if they are plainly one batch](../../decisions/one-batch.md). Some paths that added up rightly need `--batch-by`. `ChangeBatchesTest` has the layouts.
