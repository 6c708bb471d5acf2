#!/bin/sh
# Minimizes the night's automaton on the cluster that DFAMIN_CONFIG names.
# With --uploaded in place of INPUT, it waits until other machines have sent all parts with `dfamin upload JOB`.
# DIGEST is the digest that the writer of the parts computed (see write_parts.py), so a stale or damaged part
# stops the run. OUTPUT is replaced only by a complete and verified result; OUTPUT.json is its report.
# If the script is interrupted, run it again with the same JOB: it continues where it stopped.
# It exits with 124 after NIGHTLY_TIMEOUT_SECONDS, by default six hours, and leaves the job running.
# Of the jobs whose names start with nightly-YYYY-MM-DD, it keeps the last NIGHTLY_KEPT_JOB_COUNT, by default 7,
# for the status page and its estimate of the time left. A JOB with another name is deleted after its download.
set -eu

if [ $# -ne 4 ] && { [ $# -ne 3 ] || [ "$1" = --uploaded ]; }; then
  echo "usage: $0 INPUT DIGEST OUTPUT [JOB]" >&2
  echo "       $0 --uploaded DIGEST OUTPUT JOB" >&2
  exit 2
fi
input=$1
digest=$2
output=$3
job=${4:-nightly-$(date +%F)-$digest}
kept_job_count=${NIGHTLY_KEPT_JOB_COUNT:-7}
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

# Usage: read_fields NAME JSON. Prints the value of each field NAME, which must be a number or a single word.
read_fields() {
  printf %s "$2" | grep -Eo "[{,]\"$1\":\"?[[:alnum:]._-]+" | sed 's/.*[:"]//'
}

wait_for_parts() {
  # `status` exits with 2 both before the first upload and for an invalid configuration.
  jobs=
  until read_fields name "$jobs" | grep -Fqx -- "$job"; do
    [ -z "$jobs" ] || sleep 1
    jobs=$(run_until_deadline jobs --json)
  done
  while true; do
    status=$(run_until_deadline status "$job" --json)
    [ "$(read_fields state "$status")" = uploading ] || return 0
    finished_count=$(read_fields finished_state_count "$status")
    if [ "${finished_count:-0}" -gt 0 ] && [ "$finished_count" -ge "$(read_fields state_count "$status")" ]; then
      return 0
    fi
    sleep 1
  done
}

delete_old_jobs() {
  dated_name='^nightly-[0-9]{4}-[0-9]{2}-[0-9]{2}'
  jobs=$(run_until_deadline jobs --json)
  for name in $(echo "$job" | grep -Ev "$dated_name") \
    $(read_fields name "$jobs" | grep -E "$dated_name" | LC_ALL=C sort | head -n "-$kept_job_count"); do
    run_until_deadline delete "$name" >/dev/null
  done
}

if [ "$input" = --uploaded ]; then
  wait_for_parts
  run_until_deadline submit "$job" --expect-input-digest "$digest" --wait
else
  run_until_deadline submit "$job" "$input" --expect-input-digest "$digest" --wait
fi
run_until_deadline download "$job" --expect-input-digest "$digest" -o "$output" --report "$output.json" >/dev/null
delete_old_jobs
