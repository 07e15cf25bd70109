# Through WebHDFS, a file that was never closed was read in part

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the clients.

**How it showed.** PageRank loaded one of a file's 1,000 synced links, and exited with 0 (`webhdfs-unclosed-file-is-read-in-part`).

**The cause.** [The check for such files](hdfs-unclosed-file-is-read-in-part.md) needs a flag that WebHDFS leaves out of its listings.

**The fix.** The driver asks for each file's first block with `GET_BLOCK_LOCATIONS`, whose answer has the flag. Trying to read past the listed end would miss a writer that has synced nothing more. Serving jobs of earlier builds [keep their rules](../input/hidden-file-spoils-common-crawl-layout.md).

**The test.** `WebHdfsLeasesTest`, `KeptRulesTest`, and the case on Hadoop 3.5.0. It was not tried with Kerberos, TLS or HttpFS.

**The cost.** One more request for each file that is listed. It uses two members of Hadoop's client that are not public; the test fails if they change. A gateway that does not know the request cannot tell, and its files are read as before.
