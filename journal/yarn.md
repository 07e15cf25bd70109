# Running on YARN

**The problem.** YARN gives out containers on machines of its choice, takes them away, and deletes their files. Tessera's controllers have fixed
addresses, and its promises rest on the nodes' own disks. [docs/yarn.md](../docs/yarn.md) says what a user gets. The alternatives below were
rejected by reasoning, not built and measured.

## Where controllers run

| Option | Why not, or why |
|---|---|
| One controller inside the application master, as Spark has its driver | A restart of the master moves it and empties its disk, which loses every job and published table |
| Controllers anywhere, under names that each process resolves from a file on HDFS | Every client would need Hadoop's libraries. It is also unsafe: a container on a lost NodeManager can still be running, so two processes could vote with one id |
| Reconfigure ZooKeeper when a controller moves | The [guard against old disks](old-disks.md) and its model assume fixed members. Every client's directory would go stale |
| **Each controller stays on one machine and port** | Chosen. No address changes, and binding the port ensures one process for each id. The price: a controller whose machine is gone for good is not replaced |

The submitting command picks the machines from YARN's node reports. Had the master picked them, the command would have had to wait for it before making the
cluster directory, or send it the certificate authority's key.

## Where state is kept

A container's working directory is deleted when the container ends. The application's directory on each machine (`LOCAL_DIRS`, where Spark keeps shuffle files)
lasts until the application ends. State goes there, and a replacement asks for its predecessor's machine for 30 s before it takes any other. So
losing every container at once, as in the preemption of a whole queue, loses nothing if the machines have room again within that time. With the working directory
it would have lost everything.

Workers are named after their machines. A name that followed the worker to another machine would clash with a predecessor that YARN has given up but that still runs.

`down` refuses to delete published tables and unfinished jobs. Copying them to HDFS by itself would need a format and a restore for failed jobs' checkpoints too,
and would still not cover `yarn application -kill`.

## One worker on each machine

YARN's placement constraints can express this, but are switched off on a ResourceManager by default. So the master blacklists each machine that has its share,
and releases containers that arrive there before the blacklist does. Each worker also gets its host as its `--rack`, so copies are on different machines even where workers
share one. The rules are in `ContainerPlacement`, which does no I/O and is tested with a fake clock.

## What went wrong

- **A restarted master got no containers.** It adopted the running ones and asked for replacements, which never came. YARN carries an application's blacklist over to
  its next attempt, and has no call to read it. The master now saves every host that it has used, and takes them all off the blacklist when it starts. `YarnIT` found this, because
  it kills a worker after killing the master.
- **Containers outlive their NodeManager.** One that restarts without recovery deletes their files and leaves them running, so an old controller would keep its port.
  Each container now ends when its working directory is gone.
- **The NodeManager did not enforce memory limits with default settings.** A controller with 8 GB of address space ran in a 2 GB container, whose limit was 4.2 GB. The tests set
  `yarn.nodemanager.resource.memory.enforced=false`, which in Hadoop's source selects its polling check. With `MALLOC_ARENA_MAX=4` and smaller reservations for classes and code,
  the JVMs of a controller take 1.6 to 1.7 GB of address space each.
- With delegation tokens, Hadoop's client logs a stack trace whenever it first tries the standby NameNode. That logger is now silenced.

## What was run

`YarnIT` uses a KDC, two NameNodes, a DataNode, a ResourceManager and a NodeManager. It covers delegation tokens, a keytab, a NameNode killed during a job, the master killed,
a worker and the leader killed with their disks erased, all containers killed at once, and `down`.

By hand, with three NodeManagers on one machine:

| Case | Result |
|---|---|
| `up` with three workers and three controllers | 9 s, and 13 s with `--ship-jdk`; one worker on each NodeManager |
| 180M edges with hashed ids on three workers of `2g`, both memory checks on | Finished. A worker and its executor peaked at 1.43 GiB resident |
| A job too large for the containers | Refused by Tessera, with the memory that it needs |
| A NodeManager killed and restarted | Its controller and worker were replaced with empty disks, and a published table had three copies again, within 15 s |
| A worker that cannot start; an unknown queue; too much memory | `up` printed the cause and left nothing behind |
