"""Compares late records with those of live Flink."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "servers"))
