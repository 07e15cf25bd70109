# Credentials: an authority, roles and revocation

Date: 2027-01-05. Status: standing.

One self-signed key, valid until 9999, served every node and client. The reasoning had been that whoever can submit a job can run code
anyway. But most clients only read or update a table, and each of them held a key that could run code on every machine, and that could not be taken back.

## Making certificates

The JDK reads and checks X.509 but cannot make it. Bouncy Castle can, from 10 MB of signed jars. Writing a cluster directory in a fresh JVM, five runs each,
on a busy 32-core machine:

| | ms |
|---|---|
| An authority and a node certificate, by Bouncy Castle | 372 to 460 |
| One self-signed certificate, by our own 60 lines of DER | 26 to 37 |

A whole small job takes about 1.1 s. So the library makes everything that lasts, and is loaded from `lib/x509` by a class loader of its own, only by the commands that
issue. The cluster of a single `run` keeps the hand-written certificate and has no authority: nobody else connects to it, and its key is deleted with it.
Seven alternating runs of a 10,000-edge PageRank took 1.07 to 1.37 s before the change (median 1.15) and 1.09 to 1.37 s after (median 1.15).

A process trusts its own certificate without checking a signature, which covers every node that shares one. A granted client checks one signature in a cold JVM:
`status` took 0.41 to 0.52 s with a `read` directory, against 0.32 to 0.38 s with the nodes'.

## Where roles are enforced

The role is in the certificate's subject. There are three checks, and each denies by default:

1. TLS. Every listener admits only nodes, unless it asks for clients, which only a controller's main port does. Every dialler demands a node.
2. Messages. A client's frame may be a request, or a greeting without an address. A greeting *with* one would have had a worker's traffic sent to the client.
3. Requests. One switch without a default gives each kind its least role, so a new kind does not compile until it has one.

Reads and updates of a table travel in the same kind of call. The controller decodes a `read` client's calls to a served table, and treats any other
service as an update, since it cannot know what that does. Asking for a job's specification needs `submit`, because arguments hold passwords.

## Revocation

Only the leader reads the metadata store, but workers, standbys and ZooKeeper's ports must refuse a revoked node too. Three designs, of which only the last was built:

- **A signed revocation list in the cluster directory.** It is the standard, but an operator must copy it to every machine, and it needs the authority's key, which should be offline.
- **The list in the leader's answer to each heartbeat.** It reaches workers only, and only while there is a leader. Each other kind of process would need its own path.
- **Flooding in the transport.** The list is a set that only grows, so nodes can exchange it on each new connection, and pass on additions, in any order. The engine's
  protocols do not change, and any process that uses the network gets it. The metadata store still holds the list, so that `revoke` has a moment at which it is durable and
  a new leader has it before its first request.

With the reading of the metadata store taken out, the test that restarts a cluster without the nodes' own copies fails, as it should.

## What was not obvious

- **TLS 1.3 resumption skips the trust manager.** A revoked node could resume an earlier session on ZooKeeper's port; `QuorumTlsTest` shows it when the fix is removed. The JDK has no
  per-context switch for tickets, but issues none if the session timeout is over seven days. Netty's connections are checked again after each handshake instead.
- **Refusing a revoked client in the handshake tells it nothing**, and it would report a minute later that no controller leads. So the handshake completes, the client is sent its own
  serial, and the connection closes. Before a client gives up, it looks for replaced files once more.
- **Two things were derived from the shared key:** the dashboard's token, and the password of the metadata store in an external ZooKeeper. Replacing the key would have locked the controllers
  out of their own record. Both now come from a secret that does not change.
- **A key and its certificate are two files**, so a process can see one new and one old. It signs and verifies with the pair before it uses them.

## Not done

The authority and the secret cannot be replaced. Connections are not moved to a new certificate gradually, so the end of an old node certificate costs one election and one recovery.
Roles are not per table.
