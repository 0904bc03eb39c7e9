# Source this file to export JAVA_HOME as a JDK 25 or later. It fails if there is none.
find_java_home() {
  local candidate version
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* \
    "$(dirname "$(dirname "$(readlink -f "$(command -v java || echo /)")")")"; do
    [ -f "$candidate/release" ] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if [ "${version:-0}" -ge 25 ]; then
      echo "$candidate"
      return
    fi
  done
  echo "tidemark: no JDK 25 in JAVA_HOME, /usr/lib/jvm or PATH; install one or set JAVA_HOME" >&2
  return 1
}
JAVA_HOME=$(find_java_home) || return 1
export JAVA_HOME
