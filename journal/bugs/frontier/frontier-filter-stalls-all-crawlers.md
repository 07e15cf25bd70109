# One crawler's filters stopped the frontier for all others

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `frontier-filter-stalls-all-crawlers`. Sixteen `CountURLs` with a long, repetitive filter over long, repetitive URLs made another crawler's `GetURLs` fail with `UNAVAILABLE`.

**Cause.** `String.contains` can take the product of the two lengths, and a step of a search was bounded in URLs, not in bytes. Any number of searches shared a round, and each kept its room at the gateway until it had read the whole crawl.

**Fix.** The search is linear, and a step of `CountURLs` or `ListURLs` reads about 8 MiB at most. A gateway has four such steps in the cluster at a time, and a search gives its room back after each.

**Test.** `SearchTest`.

**Cost.** Searches of long URLs take more rounds, and more than four take turns. This was not measured. A filter that ignores case now takes the two small Greek sigmas for one letter, since telling them apart took quadratic time too.

**Affected:** no results.
