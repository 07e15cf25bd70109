# shellcheck shell=bash disable=SC2034
# Reads a case's two arguments: sets "package", and makes the directory "work" in the scratch directory.
set -u
package=$(cd "${1:?usage: $0 PACKAGE_DIR SCRATCH_DIR}" && pwd) || exit 2
mkdir -p "${2:?usage: $0 PACKAGE_DIR SCRATCH_DIR}" && work=$(mktemp -d "$(cd "$2" && pwd)/case-XXXXXX") || exit 2
