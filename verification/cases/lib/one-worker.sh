# shellcheck shell=bash
# Starts "cluster" in the case's directory, with one worker. "t" runs a command, and leaves what it says in "log".
source "$(dirname "${BASH_SOURCE[0]}")/case.sh"
cd "$work" || exit 2
export TESSERA_MEMORY=1g
t() { timeout 90 "$package/tessera" "$@" >log 2>&1; }
trap 't cluster down "$work/cluster"' EXIT
t cluster up cluster --controllers 1 --workers 1 --threads 1 || exit 2
