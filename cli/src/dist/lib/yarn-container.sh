#!/usr/bin/env bash
# What every container of "tessera yarn up" runs, in a directory where YARN has unpacked tessera/,
# cluster/ and hadoop/, and perhaps jdk/ and kerberos/.
#
#   yarn-container.sh master
#   yarn-container.sh controller|worker NAME OPTION...
set -euo pipefail

export HADOOP_CONF_DIR=$PWD/hadoop
unset YARN_CONF_DIR
[[ -d jdk ]] && export JAVA_HOME=$PWD/jdk
# Each arena reserves 64 MiB of address space, which YARN may count. Hadoop sets the same.
export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-4}
mkdir -p tmp
export TESSERA_JAVA_OPTS="-Djava.io.tmpdir=$PWD/tmp $TESSERA_JAVA_OPTS"
[[ $1 == master ]] && exec bash "$PWD/tessera/tessera" yarn master

role=$1 name=$2
if [[ -n $TESSERA_PRINCIPAL ]]; then
  # Hadoop would prefer the delegation tokens to the keytab, even after they have expired.
  unset HADOOP_TOKEN_FILE_LOCATION
  export KRB5PRINCIPAL=$TESSERA_PRINCIPAL KRB5KEYTAB=$PWD/kerberos/keytab
fi

# YARN deletes a container's directory when the container ends, but keeps LOCAL_DIRS until the
# application does. So a replacement on the same machine finds the state of its predecessor.
IFS=, read -r -a disks <<<"$LOCAL_DIRS"
state=${disks[RANDOM % ${#disks[@]}]}/tessera/$name
for disk in "${disks[@]}"; do
  [[ -d $disk/tessera/$name ]] && state=$disk/tessera/$name
done
(umask 077 && mkdir -p "$state")

# A NodeManager that restarts without recovery forgets its containers and deletes their files, but
# leaves them running. Such a node must end, and free its port and name for its replacement.
(
  while sleep 2 && kill -0 $$; do
    [[ -d $PWD ]] || kill -KILL $$
  done
) >/dev/null 2>&1 &

exec bash "$PWD/tessera/tessera" "$role" --cluster "$PWD/cluster" --state "$state" "${@:3}"
