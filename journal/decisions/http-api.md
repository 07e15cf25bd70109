# The HTTP API and the Python package

Date: 2027-01-05. Status: standing.

**The problem.** Data teams schedule their work from Python. The client's binary protocol changes with every build, so a second
implementation of it would have to be released in step with the cluster.

**Where it listens.** Three options, none of them measured:

1. On the dashboard's server. That is plain HTTP with one shared token, and has no roles.
2. On a fifth port of each controller. Every existing cluster directory, firewall rule and deployment file would change, and the limits on
   handshakes and connections would exist twice.
3. On the main port, chosen by ALPN in the TLS handshake. Certificates, their replacement and the connection limiter are those of the binary protocol.

We took the third. Looking at the first bytes instead of ALPN would also admit clients that offer no protocol, but in the binary protocol the server speaks
first: it announces revoked certificates.

**Following the leader.** A redirect is simplest, but fails behind a load balancer, and a client would have to repeat a 48 MiB upload. So any controller
forwards. Forwarding with the node's own certificate alone would have broken two promises: the leader's quotas are per certificate, and a controller
that was paused during a revocation could pass on one more request. So a forwarded request carries the client's identity, and the leader checks its role,
its quota and the revocation list. Only a node may send that message.

**Retries belong to the caller.** The controller that forwards can die too, so whatever makes a request count once must come from the caller: a submission
number, a table's version, an update's id. Named ids are remembered for the life of a job, so using a random one for every Python update would have been a
memory leak. The API exposes the stamped ids that the Java client uses instead.

**Host names.** Certificates named no host, and most HTTP clients cannot skip that check without skipping all checks. Node certificates now have the name
`tessera`. Only they may act as servers, which TLS libraries enforce from the extended key usage.

**`--attach`.** Comparing the working directory along with the arguments is exact, but Airflow starts each attempt in a new temporary directory, so no retry would
ever attach. Ignoring it would take `--input links` in two directories for one job. Only a job knows which of its arguments are paths, so the directory
counts when an argument looks like a relative path or names a file there. A wrong guess of that kind submits again, which is refused while the first job runs.
A failed job is resumed, since otherwise every retry would only report the old failure. A cancelled one is not: an operator meant it.

**Libraries.** Netty's HTTP codec, since the port is Netty's already. Gson reads requests and formats all JSON; gRPC had brought it into the package anyway. Prometheus'
own text writer replaced ours, without its registry or server. It prints every value as a double (`7.0`). The one JSON object that `core` writes, in `_SUCCESS`,
has two fields that need no escaping, so executors and the Java client load none of these.
