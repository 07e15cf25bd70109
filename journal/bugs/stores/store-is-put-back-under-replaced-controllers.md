# Two sets of controllers of one cluster could both lead

Date: 2027-01-10. Status: fixed, before any release.

**Found by** reading, and then shown by four tests in `RecordsInStoreTest`.

| When | What happened |
|---|---|
| The store is put back to before new controllers took the records over | Those adopted the earlier generation, and the replaced ones stopped waiting. Both confirmed updates |
| Replaced controllers restart while the store is away | They had forgotten the fence, and answered stale reads |
| Two sets of empty controllers import at once | They shared a generation |
| `store` is deleted from `cluster.properties` | A replaced cluster went on |

**Cause.** The store named only a cluster and a generation, and controllers inferred whether that meant them.

**Fix.** An owner has a claim too: the leader's term and a random number. The store's last owner must be exactly the one that the controllers have recorded, and they never adopt another. Controllers that see a successor record that.
A first claim is followed by another survey, as an import's is by a read. The directories of logs have the claim in their names, so that a loser's late snapshot sorts before the winner's. Giving up a store takes the same last look at it as changing it does.

**What is left.** A replaced cluster that has never seen the fence, and cannot reach the store, answers stale reads. It sees what any cluster sees in an outage, so only stopping all reads in every outage would end that.

## An erased cluster without its mount

`erased-cluster-without-its-mount-answers-as-new`: only the lost records knew that the store had ever been used.

| Option | Why not, or why |
|---|---|
| Controllers without records wait until the store's directory exists | A new cluster's store need not exist, and a bare mount point does |
| `init` always makes a mark | It may run on a machine that does not see the store, and a new cluster would then wait |
| **It marks a store that it can see, and says so in `cluster.properties`** | Chosen. `cluster up` first makes the directory of a new cluster's store |
