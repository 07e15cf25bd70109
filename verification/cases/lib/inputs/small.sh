# shellcheck shell=bash disable=SC2034
# Shared by the scripts beside this folder. Starts a small cluster under SCRATCH, and stops it at the exit.
set -u
[ $# = 2 ] || { echo "usage: $0 PACKAGE SCRATCH"; exit 2; }
TESSERA=$(realpath "$1"); [ -d "$TESSERA" ] && TESSERA=$TESSERA/tessera
mkdir -p "$2" && WORK=$(mktemp -d "$(realpath "$2")/caseXXXXXX") && cd "$WORK" && mkdir tmp || exit 2
export TMPDIR=$WORK/tmp TESSERA_MEMORY=1g
CONTROL=${CONTROL:-}
trap '"$TESSERA" cluster down "$WORK/cluster" >/dev/null 2>&1' EXIT
"$TESSERA" cluster up "$WORK/cluster" --workers "${WORKERS:-1}" --threads 1 >up.log 2>&1 </dev/null ||
  { cat up.log; echo "the cluster did not start"; exit 2; }
tessera() { timeout 100 "$TESSERA" "$@" --cluster "$WORK/cluster" </dev/null; }
must() { "$@" >last.log 2>&1 || { cat last.log; echo "could not set up: $*"; exit 2; }; }
pages() { cat "$1"/part-* | cut -d' ' -f1 | sort | paste -sd' '; }
lines() { cat "$1"/part-* | sort | paste -sd';'; }
