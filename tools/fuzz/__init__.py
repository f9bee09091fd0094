"""Differential fuzzing of Lockstep against Flink and against its own reference engine."""
