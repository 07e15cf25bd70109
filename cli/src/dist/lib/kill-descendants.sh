#!/usr/bin/env bash
# Waits for a node to end, and then kills every process that its jobs started. The node runs this
# with a pipe as standard input, which the system closes however the node ends.
#
#   kill-descendants.sh PREFIX    those processes have an entry in their environment that starts so
trap '' HUP INT TERM
read -r _
# One that is being killed may have just started another.
for _ in {1..20}; do
  found=$(printf '%s\n' /proc/[0-9]*/environ | xargs grep -lsz "^$1" | cut -d/ -f3)
  [[ -n $found ]] || break
  kill -KILL $found 2>/dev/null
done
