#!/bin/sh
# Usage: nightly.sh INPUT DIGEST OUTPUT [JOB], or nightly.sh --uploaded DIGEST OUTPUT JOB
# Replaces OUTPUT by the result of the input with DIGEST. Repeat it to resume. Needs jq. See docs/reference/nightly.md.
set -eu
exit_with_error() { echo "$0: $2" >&2; exit "$1"; }
[ $# -eq 4 ] || { [ $# -eq 3 ] && [ "$1" != --uploaded ]; } || exit_with_error 2 "$(grep -o 'Usage: n.*JOB$' "$0")"
case $3 in '' | - | */ | /dev/std* | /dev/fd/* | /proc/*) exit_with_error 2 "OUTPUT \"$3\" is not a file" ;; esac
input=$1 digest=$(echo "$2" | tr A-F a-f) output=$3 timeout_seconds=${NIGHTLY_TIMEOUT_SECONDS:-21600}
new_job=${4:-nightly-$(date +%F)-$digest} dated='^nightly-[0-9]{4}-[0-9]{2}-[0-9]{2}'
deadline=$(($(date +%s) + timeout_seconds)) directory=$(realpath -- "$output").state || exit 2
run_until_deadline() {
  remaining_seconds=$((deadline - $(date +%s)))
  [ "$remaining_seconds" -gt 0 ] || exit_with_error 124 "timeout after $timeout_seconds s"
  timeout --foreground --verbose "$remaining_seconds" "$@" 7>&-
}
run_dfamin() { run_until_deadline dfamin "$@" --retry-timeout "$timeout_seconds"; }
read_jobs() { jobs=$(run_dfamin jobs --json); status=$(printf %s "$jobs" | jq "map(select(.name == \"$job\"))[0]"); }
query_status() { printf %s "$status" | jq -er --arg job "$job" --arg digest "$digest" "$1"; }
test_status() { query_status "$1" >/dev/null; }
save_run() { echo "$number $job $job_id" >&7; sync "$run_file" "$directory"; }
end_if_new_and_refused() { [ "$1" -ne 2 ] || [ "$number" -ne "$new_number" ] || rm -f "$run_file"; exit "$1"; }
require_no_later_run() { cat "$@" | awk -v n="$number" -v job="$job" '$1 > n && (NF == 1 || $2 == job) { exit 1 }' ||
  exit_with_error 1 "$output belongs to a run that began later; to replace it anyway, pass another JOB than $job"; }

# Until a run succeeds, its file has its number, job and job ID. It takes the number before any request can block.
run_file=$directory/run-$digest-${new_job#nightly-????-??-??-"$digest"} # The same on any day.
mkdir -p "$directory"; exec 7>>"$run_file" 8>>"$directory/count" 9>>"$directory/published"
flock -n 7 || exit_with_error 1 "the same command is still running"
flock 8; echo >&8; sync "$directory/count"; new_number=$(wc -l <"$directory/count"); exec 8>&-
read -r number job job_id <<END
$(echo "$new_number $new_job 0" | cat - "$run_file" | tail -n 1)
END
job=${4:-$job}; save_run; read_jobs
test_status '(.state | IN("failed", "cancelled")) or .data_status == "lost" or .is_digest_ambiguous' &&
  { job=$new_job; save_run; read_jobs; }
if [ "$input" = --uploaded ]; then
  until test_status '. and (.state != "uploading" or .shard_count and .finished_shard_count == .shard_count
      or .state_count > 0 and .finished_state_count == .state_count)'; do
    sleep 1; if test_status .; then status=$(run_dfamin status "$job" --json); else read_jobs; fi
  done; set -- ${NIGHTLY_JOB_ID:+--job-id "$NIGHTLY_JOB_ID"}
elif test_status ".job_id == $job_id or .input_digest == \$digest or (\$job | endswith(\$digest))
    and (.finished_at or .refused_input | not)"; then # All runs of an input share the job that has its digest.
  job_id=$(query_status '.job_id // ""'); set -- "$input" ${job_id:+--job-id "$job_id"}
else # The ID is saved first, so that a resumed run does not replace its own upload.
  require_no_later_run "$directory/published" "$directory"/run-*
  job_id=$(shuf -i 1-9007199254740991 -n 1); save_run; set -- "$input" --job-id "$job_id"
  run_dfamin create "$job" --job-id "$job_id" >/dev/null || end_if_new_and_refused $?
fi
status=$(run_dfamin submit "$job" "$@" --expect-input-digest "$digest" --wait --json) || end_if_new_and_refused $?
job_id=$(query_status .job_id); run_until_deadline flock 9 # The download inherits the lock.
require_no_later_run "$directory/published"; echo "$number" >&9; sync "$directory/published"
run_dfamin download "$job" --job-id "$job_id" --expect-input-digest "$digest" -o "$output" --report "$output.json"
exec 9>&-; read_jobs
# A job that ended shortly before this one, or after it, may belong to a run that has yet to download it.
printf %s "$jobs" | jq -r --argjson own "$status" --argjson age "${NIGHTLY_KEPT_SECONDS:-86400}" --arg dated "$dated" '
  [.[] | select(.finished_at and (.name | test($dated)))] | sort_by(.name[:18], .finished_at) | reverse
  | .[(env.NIGHTLY_KEPT_JOB_COUNT // 7 | tonumber):][] | select(.finished_at < $own.finished_at - $age)
  | "\(.name) \(.job_id)"' | while read -r name id; do run_dfamin delete "$name" --job-id "$id" >/dev/null; done
echo "$job" | grep -Eq "$dated" || run_dfamin delete "$job" --job-id "$job_id" >/dev/null
rm -f "$run_file" "$directory/run-$digest-" # Also ends an abandoned run of this input, which could never publish.
