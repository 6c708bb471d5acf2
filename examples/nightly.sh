#!/bin/sh
# Replaces OUTPUT by the result of the input with DIGEST. Repeat the command to resume it.
# Needs jq, flock and the GNU core utilities. docs/reference/nightly.md is the manual.
#
# A run is one input, with its tables, under one JOB. It lasts from its first attempt to its first success,
# and keeps its number through every failure. Only the highest number may change the result in OUTPUT.
#
# The files of OUTPUT.state:
#
#   count            A line for each number that was drawn. Its lock (descriptor 8) guards the next two.
#   start-COMMAND    The number of a command that has yet to read the tables of its input.
#   run-DIGEST-JOB   The record of a run. Its last line is "NUMBER JOB_NAME CREATED_ID [COMMAND]", with the ID
#                    of the job that the run has created, or 0, and the command whose download has ended.
#                    If the input is invalid, DIGEST ends with x and a hash of the table files of the run.
#                    Only a live attempt holds its lock (descriptor 7), and only a success removes it.
#   published        Its last line is "NUMBER [FULL_DIGEST]", of the last download that began, which holds
#                    its lock (descriptor 9).
#   has-SUFFIX       A download has written the table OUTPUT.SUFFIX, so a result without one removes it.
#
# The steps are at the end of this file. Each is safe to repeat after a kill.
set -eu

usage="Usage: nightly.sh INPUT DIGEST OUTPUT [JOB], or nightly.sh --uploaded DIGEST OUTPUT JOB"
dated_pattern='^nightly-[0-9]{4}-[0-9]{2}-[0-9]{2}'
empty_table_digest=0000000000000000

exit_with_error() {
  echo "$0: $2" >&2
  exit "$1"
}

is_stream() {
  case $1 in - | /dev/std* | /dev/fd/* | /proc/*) return 0 ;; esac
  [ -p "$1" ]
}

hash_text() { sha256sum | cut -c -16; }

# Sets digest (16 digits, or 32 once the tables are known), row_digest (16), invalid_table, table_file_hash
# and command_hash.
parse_arguments() {
  [ $# -eq 4 ] || { [ $# -eq 3 ] && [ "$1" != --uploaded ]; } || exit_with_error 2 "$usage"
  input=$1 output=$3 given_job=${4:-}
  digest=$(printf %s "$2" | tr A-F a-f)
  row_digest=$(printf %.16s "$digest")
  printf %s "$digest" | grep -Ezqx '([0-9a-f]{16}){1,2}' ||
    exit_with_error 2 "DIGEST is \"$2\", expected 16 or 32 hexadecimal digits"
  case $given_job in *[!A-Za-z0-9._-]*) exit_with_error 2 "JOB \"$given_job\" is not a job name" ;; esac
  if [ -z "${output##*/}" ] || is_stream "$output"; then exit_with_error 2 "OUTPUT \"$output\" is not a file"; fi
  invalid_table='' table_file_hash=none
  for table in "${NIGHTLY_LABEL_TABLE:-}" "${NIGHTLY_BYTE_CLASSES:-}"; do
    [ -z "$table" ] || [ -f "$table" ] || invalid_table=$table
  done
  [ -n "$invalid_table" ] ||
    table_file_hash=$(cat -- "${NIGHTLY_LABEL_TABLE:-/dev/null}" "${NIGHTLY_BYTE_CLASSES:-/dev/null}" | hash_text)
  command_hash=$(printf '%s\n' "$input" "$digest" "$given_job" "${NIGHTLY_JOB_ID:-}" "$table_file_hash" | hash_text)
  job_key=${given_job#nightly-????-??-??-"$digest"} # Empty for the default name of any day.
  timeout_seconds=${NIGHTLY_TIMEOUT_SECONDS:-21600}
  deadline=$(($(date +%s) + timeout_seconds))
  state_directory=$(realpath -- "$output").state || exit 2
}

# ---- Commands ----

run_until_deadline() {
  remaining_seconds=$((deadline - $(date +%s)))
  [ "$remaining_seconds" -gt 0 ] || exit_with_error 124 "timeout after $timeout_seconds s"
  timeout --foreground --verbose "$remaining_seconds" "$@"
}

# Sets response to the JSON output. A command outlives a kill of the script, so it must not hold the record.
call_dfamin() {
  response=$(exec 7>&-; run_until_deadline dfamin "$@" --json)
}

call_cluster() { call_dfamin "$@" --retry-timeout "$timeout_seconds"; }

# Runs its arguments with the options for the tables of the input.
append_table_options() {
  "$@" ${NIGHTLY_LABEL_TABLE:+--label-table "$NIGHTLY_LABEL_TABLE"} \
    ${NIGHTLY_BYTE_CLASSES:+--byte-classes "$NIGHTLY_BYTE_CLASSES"}
}

query_json() { printf %s "$1" | jq -er "$2"; }
test_json() { query_json "$@" >/dev/null; }

# Sets status to that of $job, or to null, and job_id to its ID, or to nothing.
read_status() {
  call_cluster jobs
  status=$(printf %s "$response" | jq --arg job "$job" 'map(select(.name == $job))[0]')
  job_id=$(query_json "$status" '.job_id // ""')
}

# ---- The order of the runs ----

lock_state() {
  exec 8>>"$state_directory/count"
  flock --timeout "$timeout_seconds" --conflict-exit-code 124 8
}

unlock_state() { exec 8>&-; }

# Prints the last line of the file $1, or nothing if it is absent.
read_last_line() { [ ! -e "$1" ] || tail -n 1 "$1"; }

read_published_run() {
  read -r published_number published_digest <<END
$(read_last_line "$state_directory/published")
END
  published_number=${published_number:-0}
}

append_line() {
  echo "$2" >>"$1"
  sync "$1" "$state_directory"
}

save_record() { append_line "$record_file" "$number $job $created_id${downloaded_command:+ $downloaded_command}"; }

# Precedes every step that can block, so that runs are ordered by their start.
draw_number() {
  mkdir -p "$state_directory"
  start_file=$state_directory/start-$command_hash
  lock_state
  if [ ! -s "$start_file" ]; then
    append_line "$state_directory/count" ""
    append_line "$start_file" "$(wc -l <"$state_directory/count")"
  fi
  number=$(read_last_line "$start_file")
  unlock_state
}

# Extends digest by the table digest of INPUT, because a corrected rule may change nothing but a table.
identify_input() {
  is_input_invalid=true
  [ -z "$invalid_table" ] || return 0
  is_input_invalid=false
  if [ "$input" = --uploaded ] || is_stream "$input"; then return 0; fi
  exit_code=0
  append_table_options call_dfamin info "$input" --tables || exit_code=$?
  case $exit_code in
    0) [ "$digest" != "$row_digest" ] || digest=$row_digest$(query_json "$response" .table_digest) ;;
    2) is_input_invalid=true ;; # The submission fails too, and leaves its reason in the status.
    *) exit "$exit_code" ;;
  esac
}

# The timeout outlasts the short commands of a killed attempt.
is_record_locked() { ! flock --timeout 2 "$1" true; }

# Whether a run with other rows, which began after that of the record $1, has begun to download.
is_record_superseded() {
  line=$(read_last_line "$1")
  read_published_run
  [ "$published_number" -gt "${line%% *}" ] && [ "${published_digest#"$row_digest"}" = "$published_digest" ]
}

# Sets resumed_file to the latest record of this run, or to nothing, and reads it. A digest of 16 digits, in
# the command or in the record, stands for any tables.
resume_record() {
  resumed_file='' resumed_number=0
  for file in "$state_directory/run-$row_digest"*"-$job_key"; do
    file_digest=${file##*/run-}
    file_digest=${file_digest%%-*}
    if [ ! -s "$file" ] || [ "${file##*/}" != "run-$file_digest-$job_key" ]; then continue; fi
    case $file_digest in
      "$row_digest" | "$digest"* | "${row_digest}x$table_file_hash") ;;
      "$row_digest"x*) is_record_superseded "$file" || continue ;; # Otherwise a corrected table is another run.
      *) continue ;;
    esac
    if is_record_locked "$file"; then
      rm -f "$start_file"
      exit_with_error 1 "the same command is still running"
    fi
    line=$(read_last_line "$file")
    [ "${line%% *}" -gt "$resumed_number" ] || continue
    resumed_file=$file
    read -r resumed_number job created_id downloaded_command <<END
$line
END
  done
  [ -z "$resumed_file" ] || [ "$resumed_number" -gt "$number" ] || number=$resumed_number
}

# Sets number, job, created_id and downloaded_command: those of an interrupted attempt, or of a new run.
open_record() {
  table_digest=${digest#"$row_digest"}
  default_job=nightly-$(date +%F)-$row_digest${table_digest#"$empty_table_digest"}
  job=$default_job created_id=0 downloaded_command=''
  record_file=$state_directory/run-$digest-$job_key
  lock_state
  resume_record
  if [ -z "$table_digest" ]; then
    if $is_input_invalid && [ -n "${NIGHTLY_LABEL_TABLE:-}${NIGHTLY_BYTE_CLASSES:-}" ]; then
      record_file=$state_directory/run-${digest}x$table_file_hash-$job_key
    fi
    record_file=${resumed_file:-$record_file}
  elif [ "${resumed_file:-$record_file}" != "$record_file" ]; then
    mv "$resumed_file" "$record_file" # From now on, other tables are another run.
  fi
  exec 7>>"$record_file"
  flock 7
  job=${given_job:-$job}
  save_record
  rm -f "$start_file"
  sync "$state_directory"
  unlock_state
}

close_record() {
  lock_state
  for file in "$state_directory/run-${row_digest}x"*"-$job_key"; do
    # This run has corrected the invalid tables of an earlier one.
    name=${file##*/run-}
    if [ ! -s "$file" ] || [ "${name#*-}" != "$job_key" ]; then continue; fi
    line=$(read_last_line "$file")
    [ "${line%% *}" -ge "$number" ] || is_record_locked "$file" || rm -f "$file"
  done
  rm -f "$record_file"
  sync "$state_directory"
}

exit_as_superseded() {
  exit_with_error 1 "$1 belongs to a run that began later; to replace $output anyway, pass another JOB than $job"
}

# Exits if a later run has begun to download another input. Sets published_number.
require_no_later_result() {
  read_published_run
  [ "$published_number" -gt "$number" ] || return 0
  case $published_digest in "$digest"*) ;; *) exit_as_superseded "$output" ;; esac
}

# Sets creator to the run of this OUTPUT that has created $job_id: own, later, live, abandoned or unknown.
# A live or abandoned run began before this one.
find_creator() {
  creator=unknown
  lock_state
  for file in "$state_directory"/run-*; do
    read -r other_number _ other_id _ <<END
$(read_last_line "$file")
END
    if [ -z "$job_id" ] || [ "$other_id" != "$job_id" ]; then continue
    elif [ "$other_number" -gt "$number" ]; then creator=later
    elif [ "$other_number" -eq "$number" ]; then creator=own
    elif is_record_locked "$file"; then creator=live
    else creator=abandoned
    fi
  done
  unlock_state
}

# ---- The job ----

# Runs on any machine may use a job whose name ends with the digest of its input.
is_job_shared() { echo "$job" | grep -Eq "$row_digest([0-9a-f]{16})?\$"; }

# Sets job_kind, for the job named $job:
#   absent         The name is free.
#   unsealed       It takes parts.
#   matching       It is sealed with this input.
#   other_rows     It is sealed with another input.
#   other_tables   Likewise, but its rows are the same.
#   unusable       It will never have a result, or may have parts of another input.
classify_job() {
  read_status
  job_kind=$(query_json "$status" "
    if . == null then \"absent\"
    elif .submitted_at == null then if .finished_at or .refused_input then \"unusable\" else \"unsealed\" end
    elif (.state | IN(\"failed\", \"cancelled\")) or .data_status == \"lost\" then \"unusable\"
    elif .input_digest == \"$row_digest\" then \"matching\"
    else \"other_rows\" end")
  [ "$job_kind" = matching ] && [ -n "$table_digest" ] || return 0
  call_cluster status "$job" --tables
  test_json "$response" ".table_digest == \"$table_digest\"" || job_kind=other_tables
}

# Changes $job if its job is of no use, and the run is free to take another name.
select_job_name() {
  classify_job
  if [ -z "$given_job" ] && [ "$job" != "$default_job" ]; then # The job of an earlier day.
    case $job_kind in unsealed | matching) test_json "$status" .has_digest_collision || return 0 ;; esac
    rename_job "$default_job"
  fi
  if [ "$job_kind" = other_tables ] && [ "${job%"$row_digest"}" != "$job" ]; then
    rename_job "${job%"$row_digest"}$digest"
  fi
}

rename_job() {
  job=$1
  save_record
  classify_job
}

# Leaves job_id with the job to submit to, or empty for a shared one that the submission creates.
prepare_job() {
  select_job_name
  if is_job_shared; then creator=shared; else find_creator; fi
  is_sealed=$(query_json "$status" '.submitted_at != null | tostring')
  case $job_kind:$creator in
    matching:* | unsealed:own | unsealed:shared) return 0 ;;
    other_*:shared) return 0 ;; # The submission names the conflict.
    *:unknown) if $is_sealed; then return 0; fi ;; # Likewise, or the failure.
    *:later) test_json "$status" '.state == "uploading" and .reason' || exit_as_superseded "job $job" ;;
    other_*:live) exit_with_error 2 "job $job has the input of a run that is still running; pass another JOB" ;;
  esac
  if $is_sealed && $is_input_invalid; then exit 2; fi
  replace_job
}

replace_job() {
  if is_job_shared; then
    [ -z "$job_id" ] || call_cluster delete "$job" --job-id "$job_id"
    job_id=''
    return 0
  fi
  require_no_later_result
  if $is_sealed; then call_cluster delete "$job" --job-id "$job_id"; fi
  job_id=$(shuf -i 1-9007199254740991 -n 1)
  created_id=$job_id
  save_record # First, so that a later attempt does not replace the upload of this one.
  call_cluster create "$job" --job-id "$job_id"
}

# Returns when the job has all its parts, or is not that of NIGHTLY_JOB_ID. Sets job_id to that variable.
wait_for_parts() {
  require_no_later_result
  read_status
  if [ -z "$job_id" ] && [ "$downloaded_command" = "$command_hash" ] && [ -e "$output" ]; then
    close_record # The previous attempt was killed after its clean-up had deleted the job.
    exit 0
  fi
  until [ "${NIGHTLY_JOB_ID:-$job_id}" != "$job_id" ] || test_json "$status" '. and (.state != "uploading"
      or .shard_count and .finished_shard_count == .shard_count
      or .state_count > 0 and .finished_state_count == .state_count)'; do
    sleep 1
    if [ -z "$job_id" ]; then
      read_status
    else
      call_cluster status "$job"
      status=$response job_id=$(query_json "$response" .job_id)
    fi
  done
  job_id=${NIGHTLY_JOB_ID:-}
}

# Waits for the result, and sets status and job_id. Its argument, if any, is the input to upload.
submit_job() {
  append_table_options call_cluster submit "$job" "$@" ${job_id:+--job-id "$job_id"} \
    --expect-input-digest "$digest" --wait
  status=$response job_id=$(query_json "$response" .job_id)
}

# ---- The result ----

# Replaces OUTPUT, its report and its tables. $1 is the report of `dfamin status --tables`.
download_result() {
  tables=$1
  case $output in *.[dD][fF][zZ]) tables='{}' ;; esac # The file holds them.
  suffixes=$(query_json "$tables" '[select(.has_label_table) | "labels.csv"]
    + [select(.has_byte_classes) | "classes.csv"] | join(" ")')
  set --
  for suffix in $suffixes; do
    case $suffix in labels.csv) option=--label-table ;; *) option=--byte-classes ;; esac
    set -- "$@" "$option" "$output.$suffix"
    append_line "$state_directory/has-$suffix" "$number"
  done
  run_until_deadline dfamin download "$job" --job-id "$job_id" --expect-input-digest "$digest" \
    -o "$output" --report "$output.json" --retry-timeout "$timeout_seconds" "$@"
  for suffix in labels.csv classes.csv; do
    case $suffixes in *"$suffix"*) continue ;; esac
    [ ! -e "$state_directory/has-$suffix" ] || rm -f -- "$output.$suffix" "$state_directory/has-$suffix"
  done
}

publish_result() {
  call_cluster status "$job" --tables
  ( # The subshell keeps the lock until the files are in place, also after a kill of the script.
    exec 7>&- 9>>"$state_directory/published"
    digest=$row_digest$(query_json "$response" .table_digest)
    test_json "$response" ".job_id == $job_id" || exit_with_error 2 "job $job was deleted or replaced"
    run_until_deadline flock 9
    require_no_later_result
    [ "$published_number" -gt "$number" ] || published_number=$number
    # A script of release 0.5.0 that is still running reads only the lines without a digest.
    append_line "$state_directory/published" "$published_number
$published_number $digest"
    download_result "$response"
  )
  downloaded_command=$command_hash
  save_record
}

# A job that ended shortly before this one, or after it, may belong to a run that has yet to download it.
delete_old_jobs() {
  call_cluster jobs
  old_jobs=$(printf %s "$response" | jq -r --argjson own "$status" --arg dated "$dated_pattern" \
    --arg count "${NIGHTLY_KEPT_JOB_COUNT:-7}" --arg age "${NIGHTLY_KEPT_SECONDS:-86400}" '
    def series: . as $job | .name | capture("^(?<prefix>.*)\($job.input_digest)([0-9a-f]{16})?$").prefix;
    map(select(.finished_at))
    | (map(select(.name | test($dated))) | sort_by(.name[:18], .finished_at) | reverse
        | .[($count | tonumber):][]),
      (.[] | select((.name | test($dated) | not) and series == ($own | series)))
    | select(.finished_at < $own.finished_at - ($age | tonumber))
    | "\(.name):\(.job_id)"') || exit_with_error 2 "NIGHTLY_KEPT_JOB_COUNT or NIGHTLY_KEPT_SECONDS is no number"
  for old_job in $old_jobs; do call_cluster delete "${old_job%:*}" --job-id "${old_job#*:}"; done
  is_job_shared || echo "$job" | grep -Eq "$dated_pattern" || call_cluster delete "$job" --job-id "$job_id"
}

# ---- The steps ----

parse_arguments "$@"
draw_number
identify_input
open_record
[ -z "$invalid_table" ] || exit_with_error 2 "the table \"$invalid_table\" is not a regular file"
if [ "$input" = --uploaded ]; then
  wait_for_parts
  submit_job
else
  prepare_job
  submit_job "$input"
fi
publish_result
delete_old_jobs
close_record
