# A delayed HTTP update or cancel reached a later job of that name

Date: 2027-01-09. Status: fixed.

**Found by** reading [a fix in the frontier](../frontier/gateway-misses-that-crawler-left.md), and then shown on real processes. A request without a `submission` is held up. Its client repeats it elsewhere, cancels the job and starts another under its name. The first copy then counted there too.

**Cause.** The name was looked up when the request arrived.

**Fix.** It was first thought that a server cannot tell such a request from a new one. But a request was sent after its connection's handshake, and after the last response on it. The leader says for how long no earlier job has had the name; if that is shorter, the answer is 429, and only a client that is still there sends it again.
The name counts as reused from the start of the later admission; a tester found that the first fix missed that (`delayed-cancel-reaches-a-job-in-admission`).
Requiring a `submission` would have broken every script that follows the manual.

**Test.** `HttpApiIT.changeThatMayBeOlderThanTheJobDoesNotReachIt`, which failed without the fix.

**Cost.** Such a request asks the leader once more. A connection that was idle while a name was reused, or while the leader of a job with a reused name changed, gets one 429. A proxy that ends TLS hides delays before it. Drops and resumes [came later](delayed-cancel-of-an-unadmitted-job-reaches-the-next.md).
