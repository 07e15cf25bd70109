# A crawler that was always slow never got a large URL

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](slow-disk-cancels-slow-crawlers-call.md), by reading. A URL that is larger than its partition's share of an answer stayed first in its partition, and held up all behind it, for as long as other partitions had URLs.

**Cause.** Such a URL takes a second round trip, with more room, and a call makes none while URLs wait for its crawler.

**Fix.** The gateway remembers the room that a partition asked for, and the next call for that crawl begins with it.

**Test.** `ManyPartitionsTest.largeUrlReachesACrawlerThatIsAlwaysBehind`.

**Cost.** A gateway keeps up to 16,384 such numbers. **Affected:** frontiers with about 40 partitions or more, whose URLs were delayed but not lost.
