# shellcheck shell=bash
# Provides the class data sharing archives. The JVM ignores an archive without a warning unless the same build of the JDK
# created it from jars with the same modification times. Sourced after jdk.sh.

# Prints a checksum of everything on which the validity of the archives of the jars in the directory $1 depends.
compute_archive_checksum() (
  cd "$1" || exit
  {
    cat "$JAVA_HOME/release"
    wc -c <"$JAVA_HOME/lib/modules"
    stat -c '%n %s %Y' ./*.jar 2>/dev/null || stat -f '%N %z %m' ./*.jar
  } | LC_ALL=C sort | cksum | tr ' ' -
)

# Creates the archives of the jars in $1 in the directory $2. ZGC needs its own, because it does not compress object pointers.
create_class_archives() {
  local collector
  for collector in SerialGC ZGC; do
    # The archives outlast this environment, whose collector or agent would prevent their creation.
    env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS -u _JAVA_OPTIONS \
      "$JAVA_HOME/bin/java" "-XX:+Use$collector" -Xmx512m -XX:+UseCompactObjectHeaders \
      "-XX:ArchiveClassesAtExit=$2/$collector.jsa" -cp "$1/shardgate.jar" io.shardgate.cli.ClassArchiveTrainer \
      >"$2/$collector.log" 2>&1 &
  done
  # A failure only makes startup slower, so it is not repeated.
  wait
  compute_archive_checksum "$1" >"$2/archives.checksum"
}

# Like create_class_archives, unless a concurrent invocation has done so. Deletes the month-old archives beside $2.
create_cached_archives() (
  umask 077
  mkdir -p "$2" 2>/dev/null && [[ -w $2 ]] || exit
  exec 9>"$2/lock"
  if command -v flock >/dev/null; then
    flock 9
  fi
  [[ ! -e $2/archives.checksum ]] || exit 0
  create_class_archives "$1" "$2" </dev/null
  find "${2%/*}" -mindepth 1 -maxdepth 1 -type d -mtime +30 -exec rm -rf {} + || true
)

# Sets archive_directory to valid archives of the jars in $1: those beside them, or else those in the user's cache. If $2 is
# "create", missing ones are created.
select_class_archives() {
  local checksum cache_directory
  checksum=$(compute_archive_checksum "$1")
  archive_directory=$1
  [[ ! -r $1/archives.checksum || $(<"$1/archives.checksum") != "$checksum" ]] || return 0
  cache_directory=${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-}/.cache}/shardgate}/class-archives/$checksum
  if [[ -e $cache_directory/archives.checksum ]] || { [[ $2 == create ]] && create_cached_archives "$1" "$cache_directory"; }; then
    # shellcheck disable=SC2034 # The caller reads it.
    archive_directory=$cache_directory
  elif [[ $2 == create ]]; then
    printf 'shardgate: cannot write class archives to %s, so startup and the first moves are slower; set XDG_CACHE_HOME\n' \
      "$cache_directory" >&2
  fi
}
