#!/usr/bin/env bash
# Measures three real coordinators with 1,200 synthetic storage nodes, 300 routers and 16,384 shards.
# Usage: coordinator_load.sh [BASE_PORT]. It needs 30 ports, 4 cores and about 20,000 file descriptors.
set -euo pipefail

root_directory=$(readlink -f "$(dirname "${BASH_SOURCE[0]}")/../..")
source "$root_directory/bin/lib/jdk.sh"
select_jdk javac
"$root_directory/bin/shardgate" --version
data_directory=$(mktemp -d)
trap 'rm -rf "$data_directory"' EXIT

newest_jar=
for jar in "$root_directory"/dist/builds/*/shardgate.jar; do
  if [[ $jar -nt $newest_jar ]]; then
    newest_jar=$jar
  fi
done
"$JAVA_HOME/bin/java" -Xmx6g -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED -cp "${newest_jar%/*}/*" \
  "$root_directory/server/src/test/java/io/shardgate/server/fleet/CoordinatorLoad.java" \
  "$root_directory/bin/shardgate" "$data_directory" "${1:-7400}"
