# Millions of seeds fill the heap

Date: 2027-01-06. Status: open.

**Found by** a developer, by reading the code, and shown as `many-seeds-fill-heap`. With 3 million seeds and `--memory 128m`, PageRank fails for memory, and does not say how many workers it needs. It writes nothing.

**Cause.** The seeds are read into two hash tables that nothing reserves.

**Not tried yet.** The seeds themselves could go into an array, as [earlier ranks do](pagerank-start-fills-heap.md), but that would take 16 bytes a page however few they are. Counting the absent ones needs the second table.
