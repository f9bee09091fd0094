"""Records a job from outside while nodes fail, and checks the record against docs/promises.md."""

import sys
from pathlib import Path

_PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(_PROJECT_DIRECTORY / "tools/servers"), str(_PROJECT_DIRECTORY / "bench")]
