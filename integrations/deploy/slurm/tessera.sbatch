#!/usr/bin/env bash
# Runs one Tessera job in a Slurm allocation: a worker on each node, and a controller on the first.
#
#   sbatch --nodes 8 tessera.sbatch pagerank --input /shared/links --output /shared/ranks
#
# The arguments are those of "tessera run", and so is the exit status. Submit it from a directory
# that all nodes share: the cluster's credentials and logs go to tessera-JOBID/ there, and those
# of a job that is requeued to tessera-JOBID.2/ and so on.
#
#   TESSERA          the launcher, at the same path on every node; by default found on the PATH
#   TESSERA_SCRATCH  a directory on each node's own disk, for checkpoints; by default /tmp
#   TESSERA_PORT     the controller's port; by default one that follows from the job's id
#
#SBATCH --job-name=tessera
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail

tessera=$(command -v "${TESSERA:-tessera}") || {
  echo "tessera.sbatch: put tessera on the PATH, or name it in TESSERA." >&2
  exit 2
}
# A job that is requeued keeps its id, and the directory of its first run stays for its logs.
name=tessera-$SLURM_JOB_ID
for ((attempt = 2; ; attempt++)); do
  [[ -e $name ]] || break
  name=tessera-$SLURM_JOB_ID.$attempt
done
cluster=$PWD/$name
state=${TESSERA_SCRATCH:-/tmp}/$name
port=${TESSERA_PORT:-$((20000 + SLURM_JOB_ID % 10000))}
host=$(scontrol show node "$SLURMD_NODENAME" | sed -n 's/.*NodeAddr=\([^ ]*\).*/\1/p')

# A node that fails, or a task that ends, must not end the step: the job goes on without it.
on_every_node() {
  exec srun --nodes "$SLURM_JOB_NUM_NODES" --ntasks-per-node 1 --overlap --no-kill \
    --kill-on-bad-exit=0 --wait 0 "$@"
}

finish() {
  kill $(jobs -p) 2>/dev/null || true
  wait
  (on_every_node --immediate=30 rm -rf "$state") || true
}
trap finish EXIT

"$tessera" cluster init "$cluster" --controllers "$host:$port"
# The logs below may show a job's arguments.
chmod 700 "$cluster"
# Nothing more will be issued, so the authority's key need not lie on the shared file system.
rm -r "$cluster/authority"
"$tessera" controller --cluster "$cluster" --state "$state/controller" --id 0 \
  >"$cluster/controller.log" 2>&1 &
controller=$!
on_every_node --output "$cluster/worker-%N.log" bash -c \
  'exec "$0" worker --cluster "$1" --state "$2/$SLURMD_NODENAME" --name "$SLURMD_NODENAME" --threads "$SLURM_CPUS_ON_NODE"' \
  "$tessera" "$cluster" "$state" 2>"$cluster/srun.log" &
workers=$!

# One node in twenty may be missing at the start. Any that comes late still joins.
"$tessera" run "$@" --cluster "$cluster" \
  --min-workers $((SLURM_JOB_NUM_NODES - SLURM_JOB_NUM_NODES / 20)) &
run=$!

# Without its controller or any worker, the job would wait until the allocation's time is up.
while kill -0 "$run" 2>/dev/null; do
  if ! kill -0 "$controller" 2>/dev/null || ! kill -0 "$workers" 2>/dev/null; then
    echo "tessera.sbatch: the controller or every worker has ended; see the logs in $cluster" >&2
    exit 1
  fi
  sleep 0.5
done
wait "$run"
