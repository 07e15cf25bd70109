# Another store lifted the fence of replaced controllers

Date: 2027-01-10. Status: fixed, before any release.

**Found by** reading. Controllers whose records others of the same cluster had imported were started with another `--store`. The look at their former store compared only the clusters' ids, so they would have gone on, and then deleted their successors' records as "moved".

**Fix.** Any later owner of the former store halts them for good, and only records that are still their own are deleted. `RecordsInStoreTest.controllersThatOthersHaveReplacedStayFencedWithAnotherStore` checks it.

**What failed.** Only keeping their log from opening held updates back, but a read was still answered.
