#!/bin/sh
# Minimizes the night's automaton on the cluster that DFAMIN_CONFIG names.
# With --uploaded in place of INPUT, it waits until other machines have sent all parts with `dfamin upload JOB`.
# DIGEST is the digest that the writer of the parts computed (see write_parts.py), so a stale or damaged part
# stops the run. OUTPUT is replaced only by a complete and verified result; OUTPUT.json is its report.
# If the script is interrupted, run the same command again, on any day: it continues where it stopped.
# It exits with 124 after NIGHTLY_TIMEOUT_SECONDS, by default six hours, and leaves the job running.
# It exits with 1 instead of replacing the result of a run that began later. OUTPUT.runs and OUTPUT.lock have their order.
# Of the ended jobs whose names start with nightly-YYYY-MM-DD, it keeps the last NIGHTLY_KEPT_JOB_COUNT, by default 7,
# for the status page and its estimate of the time left. A JOB with another name is deleted after its download.
# It also keeps those that ended after its own, and those of other runs on any machine. A run shows that it needs its job
# by a job nightly-hold-*, which it uploads again every minute. If the run fails, that expires like any idle upload.
set -eu

if [ $# -ne 4 ] && { [ $# -ne 3 ] || [ "$1" = --uploaded ]; }; then
  echo "usage: $0 INPUT DIGEST OUTPUT [JOB]" >&2
  echo "       $0 --uploaded DIGEST OUTPUT JOB" >&2
  exit 2
fi
input=$1
digest=$2
output=$3
case $output in
  '' | - | */ | /dev/std* | /dev/fd/* | /proc/*)
    echo "$0: OUTPUT is \"$output\", expected a file" >&2
    exit 2
    ;;
esac
resolved_output=$(realpath -- "$output") || exit 2
run_log=$resolved_output.runs
dated_name='^nightly-[0-9]{4}-[0-9]{2}-[0-9]{2}'
kept_job_count=${NIGHTLY_KEPT_JOB_COUNT:-7}
timeout_seconds=${NIGHTLY_TIMEOUT_SECONDS:-$((6 * 3600))}
deadline=$(($(date +%s) + timeout_seconds))

run_with_timeout() {
  remaining_seconds=$((deadline - $(date +%s)))
  if [ "$remaining_seconds" -le 0 ]; then
    echo "$0: timeout after $timeout_seconds s" >&2
    exit 124
  fi
  timeout --foreground --verbose "$remaining_seconds" "$@"
}

run_until_deadline() {
  run_with_timeout dfamin "$@" --retry-timeout "$timeout_seconds"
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

# Prints the job of an interrupted run with this digest, or else a name with today's date.
select_job() {
  jobs=$(run_until_deadline jobs --json) || return
  selected_job=nightly-$(date +%F)-$digest
  for name in $(read_fields name "$jobs" | grep -E "$dated_name"); do
    [ "${name#nightly-????-??-??-}" = "$digest" ] || continue
    status=$(run_until_deadline status "$name" --json) || continue
    [ "$(read_fields data_status "$status")" != lost ] || continue
    [ "$(read_fields is_digest_ambiguous "$status")" != true ] || continue
    case $(read_fields state "$status") in
      failed | cancelled) ;;
      complete) if grep -F " $name $digest" "$run_log" | tail -n 1 | grep -Fq "begin $name $digest "; then selected_job=$name; fi ;;
      *) selected_job=$name ;;
    esac
  done
  echo "$selected_job"
}

# The log has the lines "run DIGEST[/JOB]", "begin JOB DIGEST RUN_NUMBER", "end JOB DIGEST" and "delete JOB DIGEST".
# Prints the number of a new line "run", or of an equal one whose run was interrupted before its "begin".
allocate_run_number() {
  line="run $digest${job:+/$job}"
  flock 8 && printf '%s\n' "$line" >&8 && sync "$run_log" && LINE=$line DIGEST=$digest awk '
    $1 == "begin" && $3 "" == ENVIRON["DIGEST"] { number = 0 }
    $0 == ENVIRON["LINE"] && !number { number = NR }
    END { print number }' "$run_log"
}

# A run that resumes an interrupted one takes its number, also if the date in its job's name has changed.
register_run() {
  case $job in
    nightly-????-??-??-"$digest") # Any run that publishes this input ends it.
      last_event=$(grep -F " $digest" "$run_log" | grep -E '^end |^begin nightly-.{10}-[[:xdigit:]]{16} ' | tail -n 1)
      ;;
    *) last_event=$(grep -F -e " $job $digest" -e "delete $job " "$run_log" | tail -n 1) ;;
  esac
  case $last_event in
    begin*) run_number=${last_event##* } ;;
    *) run_number=$new_run_number ;;
  esac
  echo "begin $job $digest $run_number" >>"$run_log"
}

# The lock file has the numbers of the runs that have begun a download. The download inherits the lock.
publish_result() {
  run_with_timeout flock 9
  latest_run_number=$(sort -n "$resolved_output.lock" | tail -n 1)
  if [ "${latest_run_number:-0}" -gt "$run_number" ]; then
    echo "$0: $output belongs to a run that began later; to replace it anyway, pass another JOB than $job" >&2
    exit 1
  fi
  echo "$run_number" >&9
  sync "$resolved_output.lock"
  run_until_deadline download "$job" --expect-input-digest "$digest" -o "$output" --report "$output.json" >/dev/null
  report=$(tr -d ' \n' <"$output.json")
}

# Usage: delete_job NAME JOB_ID
delete_job() {
  run_until_deadline delete "$1" --job-id "$2" >/dev/null
}

compute_checksum() {
  printf %s "$1" | cksum | cut -d ' ' -f 1
}

# Usage: get_hold_prefix NAME
get_hold_prefix() {
  echo "nightly-hold-$(compute_checksum "$1")-"
}

renew_hold() {
  echo 0 | run_with_timeout dfamin upload "$hold" - --retry-timeout 0 >/dev/null 2>&1
}

renew_hold_periodically() {
  sleep_pid=
  trap '[ -z "$sleep_pid" ] || kill "$sleep_pid"; exit' TERM
  while [ "$(date +%s)" -lt "$deadline" ]; do
    sleep 60 &
    sleep_pid=$!
    wait "$sleep_pid"
    sleep_pid=
    kill -0 $$ || return
    renew_hold || true
  done
}

stop_renewal() {
  [ -n "$renewal_pid" ] || return 0
  kill "$renewal_pid" 2>/dev/null || true
  wait "$renewal_pid" 2>/dev/null || true
  renewal_pid=
}

# Keeps other runs from deleting the job. Equal commands share the hold, so only a success deletes it.
hold_job() {
  hold=$(get_hold_prefix "$job")$(compute_checksum "$(uname -n):$resolved_output")
  # An upload to full disks fails, but creates the hold. The run can then still download and clean up.
  renew_hold || run_until_deadline status "$hold" >/dev/null 2>&1 ||
    echo 0 | run_until_deadline upload "$hold" - >/dev/null
  renew_hold_periodically >/dev/null 2>&1 &
  renewal_pid=$!
  trap stop_renewal EXIT
}

delete_old_jobs() {
  jobs=$(run_until_deadline jobs --json)
  for name in $(read_fields name "$jobs" | grep -E "$dated_name"); do
    status=$(run_until_deadline status "$name" --json) || continue
    case $(read_fields state "$status") in
      complete | failed | cancelled)
        echo "$(echo "$name" | grep -Eo "$dated_name") $(read_fields finished_at "$status") $name $(read_fields job_id "$status")"
        ;;
    esac
  done | LC_ALL=C sort -k 1,1 -k 2,2g | head -n "-$kept_job_count" |
    LC_ALL=C awk -v own_end="$(read_fields finished_at "$report")" 'NF == 4 && $2 < own_end + 0 { print $3, $4 }' |
    while read -r name job_id; do
      jobs=$(run_until_deadline jobs --json)
      read_fields name "$jobs" | grep -q "^$(get_hold_prefix "$name")" || delete_job "$name" "$job_id"
    done
}

: "${DFAMIN_CONFIG:?}"
job=${4:-}
renewal_pid=
new_run_number=$(allocate_run_number 8>>"$run_log") # Before any request, which an outage can delay.
job=${job:-$(select_job)}
if echo "$job" | grep -Eq "$dated_name"; then hold_job; fi
register_run
# A new run whose input is refused has nothing to resume.
end_refused_run() {
  [ "$1" -ne 2 ] || [ "$run_number" -ne "$new_run_number" ] || echo "end $job $digest" >>"$run_log"
  exit "$1"
}

if [ "$input" = --uploaded ]; then
  wait_for_parts
  run_until_deadline submit "$job" --expect-input-digest "$digest" --wait || end_refused_run $?
else
  run_until_deadline submit "$job" "$input" --expect-input-digest "$digest" --wait || end_refused_run $?
fi
publish_result 9>>"$resolved_output.lock"
delete_old_jobs
# "end" follows the last request, because the repetition of an interrupted run must keep its number.
if echo "$job" | grep -Eq "$dated_name"; then
  stop_renewal # A renewal after the deletion would create the hold again.
  dfamin delete "$hold" >/dev/null || true
  echo "end $job $digest" >>"$run_log"
else
  delete_job "$job" "$(read_fields job_id "$report")"
  printf '%s\n' "end $job $digest" "delete $job $digest" >>"$run_log"
fi
