# A lease ran out while its URL waited in the gateway

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the clients, as `frontier-lease-runs-out-inside-gateway`. A crawler read a large answer slowly, and another was given the same URLs under 3 s after they had left, with a term of 5 s.

**Cause.** The gateway took a URL for delivered once it had queued it, but HTTP/2 holds it until the crawler reads.

**Fix.** While any URL of a step is queued, the gateway extends the step's leases every half second. If an extension fails or takes longer than a term, or the crawler has not read for a term and at least 30 s,
the gateway resets the stream, which drops the queued URLs.

**Tests.** `SlowClusterTest`: `urlThatWaitedForItsCrawlerStillHasItsWholeTerm` and `urlThatItsCrawlerNeverReadsIsDroppedAndLeasedAgain`.

**Cost.** A slow crawler causes two more rounds a second, and holds its URLs for longer. There is a new command, `Extend`. **Affected:** pages may have been fetched twice.
