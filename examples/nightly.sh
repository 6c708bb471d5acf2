#!/bin/sh
# Minimizes the night's automaton on the cluster that DFAMIN_CONFIG names.
# If the script is interrupted, run it again with the same JOB: it continues where it stopped.
# OUTPUT is replaced only by a complete and verified result.
set -eu

if [ $# -lt 2 ] || [ $# -gt 3 ]; then
  echo "usage: $0 INPUT OUTPUT [JOB]" >&2
  exit 2
fi
input=$1
output=$2
job=${3:-nightly-$(date +%F)}
timeout_seconds=$((6 * 3600))

dfamin submit "$job" "$input" --retry-timeout "$timeout_seconds" >/dev/null
dfamin wait "$job" --timeout "$timeout_seconds"
dfamin download "$job" -o "$output" --retry-timeout "$timeout_seconds" >/dev/null
dfamin delete "$job" >/dev/null
