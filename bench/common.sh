# Sourced by the scripts that run from a checkout. Sets root, and JAVA_HOME to a JDK 25 or newer.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
source "$root/cli/src/dist/lib/find-jdk.sh"

# Ends the script with the comment at its top.
usage() {
  awk 'NR > 1 { if (!sub(/^# ?/, "")) exit; print }' "$0" >&2
  exit 2
}
