# Running on YARN

Date: 2027-01-05. Status: standing, but a cluster now [outlasts its application](records-in-the-store.md).

**The problem.** YARN gives out containers on machines of its choice, takes them away, and deletes their files. Tessera's controllers have fixed
addresses, and its promises rest on the nodes' own disks. [docs/yarn.md](../../docs/yarn.md) says what a user gets. The alternatives below were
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

## Outlasting the application

A queue's limit on lifetime, a ResourceManager that restarts without recovery and `yarn application -kill` each end the application, and YARN then deletes every node's state.
Saved files can be in a store on HDFS, but only the controllers' records can read them.

| Option | Why not, or why |
|---|---|
| Keep the records beside the application's directories, in the NodeManager's `usercache/USER` | Tried on a real YARN. The controller's 10 files outlasted a kill. They also outlasted `down`, which had no container left to delete them from, and a restart of the NodeManager deleted them all. So it leaks data on shared machines, and still loses it when YARN as a whole restarts. `up` would also have to learn to submit an ended cluster again |
| Keep them elsewhere on the machines, as in `/var/tmp` | The same leak, in a place that no site has agreed to |
| Keep them on HDFS | ZooKeeper's log needs a local disk. A copy that lags would serve old records as current. A metadata store that writes through to HDFS would do, and is a new feature |
| **Refuse to start where YARN can end the application unasked, and give jobs a store** | Chosen. `--ephemeral` is for those who save nothing that matters |

The NodeManagers' recovery is not demanded: restarting one is the loss of one disk, which a cluster survives. A kill cannot be refused, and stays a known issue.

## One worker on each machine

YARN's placement constraints can express this, but are switched off on a ResourceManager by default. So the master blacklists each machine that has its share,
and releases containers that arrive there before the blacklist does. Each worker also gets its host as its `--rack`, so copies are on different machines even where workers
share one. The rules are in `ContainerPlacement`, which does no I/O and is tested with a fake clock.

## What went wrong

- **A restarted master got no containers.** It adopted the running ones and asked for replacements, which never came. YARN carries an application's blacklist over to
  its next attempt, and has no call to read it. The master now saves every host that it has used, and takes them all off the blacklist when it starts. `YarnIT` found this, because
  it kills a worker after killing the master.
- **A replacement waited 140 s for HDFS.** The master saved its list of containers before it started any. On VMs, the destroyed machine also had a DataNode, which the
  NameNode still offered, and two writes in a row each took 70 s to give up on it. No test on one machine had shown this, because a killed process refuses connections at once.
  A container now waits at most 2 s for the save (`StateRecorder`). The price: if the master also dies before the save ends, its next attempt replaces that container again.
  A shorter HDFS timeout was rejected, because the client would then blame the first DataNode of the pipeline, not the dead one.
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

### On six machines

[`bench/cluster/yarn`](../../bench/cluster/yarn) ran on six two-core VMs, without Kerberos. One had the NameNode and the ResourceManager, and each of the other five a DataNode and a
NodeManager. YARN was set to declare a machine or a master lost after 15 s. The cluster had three controllers and four workers (`--memory 3g --cores 2 --controller-memory 2g`), and `up` took 25 s
the first time and 16 s the second. The job was 100 rounds of PageRank over 20M edges, from HDFS to HDFS. Without faults it took 17 s and 14 s.

In each case, a VM and its disk were destroyed just after the job's first checkpoint. **Each job published exactly the same ranks as the job without faults.** Each case was run once.

| The VM had | The job | The replacement worker was started |
|---|---|---|
| A worker and a standby controller; before the fix for HDFS above | Recovered in 1.0 s, done in 16.5 s | 160 s after the fault: 19 s for YARN to report it, and 140 s for HDFS |
| The same, after the fix | Recovered in 1.0 s, done in 15.7 s | 19 s after the fault, 0.5 s after YARN reported it |
| A worker, the leading controller and the application master | Recovered in 4.4 s, done in 15.4 s | 51 s after the fault: 19 s for a new master to adopt the five surviving containers, 30 s of asking for the old machine, and 2 s more |

The second case did not test the fix, since its save was quick. The last 2 s of the third are what a save that takes too long would cost; `StateRecorderTest` covers that directly.

After the first two cases, an empty VM was started under the destroyed one's host name. Its controller was back 14 s and 11 s after its NodeManager, and in the third case that controller became
the leader. A table published before the second case was intact after the third. `down` refused while tables were published. With `--discard` it took 3 s, and 9 s while a machine was dead.
Shortly after the first `down`, no process or application directory was left on any machine. The second was checked only after 3 s, when YARN had not yet finished cleaning up.
