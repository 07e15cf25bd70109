# A damaged jar on the leader's disk failed every backup of its job

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools. One bit of a serving job's jar changed on the leader's disk. Until the job next recovered, each `backup` failed with "the leader does not have the job's jar", though both standbys had it intact (`backup-fails-for-leaders-damaged-jar`).

**Cause.** A node checked a jar once, and sent parts of it without looking again. The client noticed the damage, but can ask only the leader.

**Fix.** When a download begins, the node checks that jar again within a second. A damaged one is deleted and fetched from another node, while the backup repeats its download.

**Test.** `JarsTest.aDamagedCopyIsReplacedOnceAClientHasAskedForIt`.

**Cost.** While downloads of a jar begin, it is read once more each second; not measured.

**Affected.** No results, and no backup that was reported complete.
