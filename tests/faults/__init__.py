"""The fault harness. `clients` records a history, `checker` judges it, and `injector` causes local faults."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "integration"))
