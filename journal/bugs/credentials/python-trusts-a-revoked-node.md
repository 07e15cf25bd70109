# Clients took a revoked node for a controller

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of limits and credentials. The holder of a revoked node's directory listened at a stopped controller's address, and Python took its answer.

**Cause.** Python knew nothing of revocations. Java clients and commands were told of them by each controller, and forgot them when their process ended.

**Fix.** Each HTTP response has the number of revoked serials, and Python fetches them when it grows. All clients append what they learn to `credentials/revoked.txt`, which every process reads, and which `grant` passes on. Python checks the server's serial before it sends a request.

**Tests.** `test_revoked_node_is_not_taken_for_a_controller`, which failed with the earlier Python client, `CredentialsTest.laterProcessesAndGrantsKnowWhatAClientHasHeardRevoked`, and the case `python-trusts-a-revoked-node`.

**Cost.** One more request for each Python client of a cluster that has revoked anything. A client that met a revoked node before any valid one still trusted it, until clients [asked a majority first](../../decisions/asking-a-majority-first.md). Programs such as curl must check the list themselves.
