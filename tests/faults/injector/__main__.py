"""Process 1 of a sandbox. Arguments: SCHEDULE INPUT_DIRECTORY OUTPUT_DIRECTORY."""

import pprint
import sys
from pathlib import Path

from ..clients.workloads import prepare_workloads
from .schedule_names import get_schedule
from .schedule_runner import run_schedule

name, input_directory, output_directory = sys.argv[1:]
schedule = get_schedule(name)
Path(output_directory, "schedule.txt").write_text(pprint.pformat(schedule, width=200) + "\n")
run_schedule(schedule, prepare_workloads(Path(input_directory), schedule.workloads), Path(output_directory))
