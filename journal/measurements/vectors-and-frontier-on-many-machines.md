# Vectors and a frontier on many machines

Date: 2027-01-10. Status: standing.

**The questions.** One machine has neither the memory nor the disk for these.

1. Do a million centroids of 768 dimensions fit on workers of 16 GiB?
2. Do 900M vectors get sound labels for k = 65,536, from files to files, through a worker's death?
3. Does a frontier keep its rate as it grows to hundreds of millions of URLs, and lose none with a worker's disk?
