# shellcheck shell=bash
# Builds a checkout into dist/builds/<source checksum>. A build directory is never modified after it is complete, so
# a rebuild does not affect running processes. Sourced after jdk.sh.

# shellcheck source=bin/lib/archives.sh
source "${BASH_SOURCE[0]%/*}/archives.sh"

# Prints a checksum of the JDK release and of every input of the build in the checkout $1.
compute_source_checksum() (
  cd "$1" || exit
  {
    cat "$JAVA_HOME/release"
    find pom.xml .mvn bin/lib ./*/pom.xml ./*/src/main -type f -exec cksum {} + | LC_ALL=C sort
  } | cksum | tr ' ' -
)

# Deletes the builds in the directory $1 that are more than 10 minutes old and that no process uses.
delete_unused_builds() {
  local command_lines directory
  command_lines=$(ps -eww -o args) || return 0
  while IFS= read -r directory; do
    [[ $command_lines == *"/${directory##*/}/"* ]] || rm -rf "$directory"
  done < <(find "$1" -mindepth 1 -maxdepth 1 -type d -mmin +10)
}

# Builds the checkout $1 into the directory $2, unless a concurrent invocation has done so.
run_build() (
  local output_directory=$1/cli/target/launcher
  command -v mvn >/dev/null || exit_with_error "Maven is not on PATH; install it, for example with 'apt install maven'"
  mkdir -p "${2%/*}"
  exec 9>"${2%/*}/lock"
  if command -v flock >/dev/null; then
    flock 9
  fi
  [[ ! -e $2/complete ]] || exit 0
  echo "Building Shardgate with $JAVA_HOME ..."
  rm -rf "$2" "${output_directory:?}/lib"
  (cd "$1" && mvn --batch-mode --quiet -Dquick -Dlauncher -Dmaven.test.skip --projects cli --also-make package 9>&-) ||
    exit_with_error "the Maven build of $1 failed; its output is above"
  mv "$output_directory/lib" "$2"
  cp "$output_directory/shardgate.jar" "$2"
  "$JAVA_HOME/bin/java" -cp "$2/shardgate.jar" io.shardgate.cli.CallSiteRewriter "$2" ||
    exit_with_error "rewriting the call sites of $2 failed; its output is above"
  create_class_archives "$2" "$2"
  touch "$2/complete"
  delete_unused_builds "${2%/*}"
)

# Sets library_directory to the build of the checkout $1, and creates that build if it is absent.
ensure_build() {
  library_directory=$1/dist/builds/$(compute_source_checksum "$1")
  if [[ ! -e $library_directory/complete ]]; then
    run_build "$1" "$library_directory" >&2 </dev/null
  fi
}
