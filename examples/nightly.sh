#!/bin/sh
# Minimizes the night's automaton on the cluster that DFAMIN_CONFIG names.
# DIGEST is the digest that the writer of INPUT computed (see write_parts.py), so a stale or damaged part
# stops the run. OUTPUT is replaced only by a complete and verified result; OUTPUT.json is its report.
# If the script is interrupted, run it again with the same JOB: it continues where it stopped.
# It exits with 124 after NIGHTLY_TIMEOUT_SECONDS, by default six hours, and leaves the job running.
set -eu

if [ $# -lt 3 ] || [ $# -gt 4 ]; then
  echo "usage: $0 INPUT DIGEST OUTPUT [JOB]" >&2
  exit 2
fi
input=$1
digest=$2
output=$3
job=${4:-nightly-$(date +%F)}
timeout_seconds=${NIGHTLY_TIMEOUT_SECONDS:-$((6 * 3600))}
deadline=$(($(date +%s) + timeout_seconds))

run_until_deadline() {
  remaining_seconds=$((deadline - $(date +%s)))
  if [ "$remaining_seconds" -le 0 ]; then
    echo "$0: timeout after $timeout_seconds s" >&2
    exit 124
  fi
  timeout --foreground --verbose "$remaining_seconds" dfamin "$@" --retry-timeout "$timeout_seconds"
}

run_until_deadline submit "$job" "$input" --expect-input-digest "$digest" --wait
run_until_deadline download "$job" -o "$output" --report "$output.json" >/dev/null
run_until_deadline delete "$job" >/dev/null
