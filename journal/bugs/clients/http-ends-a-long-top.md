# HTTP ended a `top` that took over 60 s

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. A `top` of more rows than the shards keep ready reads the whole table. With some hundred million rows, the controller closed the connection before it could answer, at every try.

**Cause.** The deadline that guards against slow clients also ran while the controller worked.

**Fix.** The API has no deadline while it works. Each of its requests to the leader still has 10 s, and none is sent once the client has hung up. The dashboard keeps its deadline.

**Test.** `HttpConnectionTest.answerThatEndsByItselfHasNoDeadline`.

**Cost:** none. Python needs [a `timeout` that is long enough](../../../docs/reference/saved-data.md#published-tables). **Affected:** no results.
