# `dedup` joined vectors just below the similarity

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `dedup-joins-vectors-below-the-similarity`. Pairs up to 2e-8 below `--similarity` were joined, since the distance was that of vectors which had been scaled in floats.

That distance now only finds candidates, within a slightly wider radius. The cosine of the vectors as they came in decides, in doubles, to within 5e-14. It costs one more product for each joined pair. `NearPairsTest` shows both sides of the threshold.
