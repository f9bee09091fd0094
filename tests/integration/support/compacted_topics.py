"""Topic settings with which a broker compacts at once."""

COMPACTION_SETTINGS = {"cleanup.policy": "compact", "segment.ms": 50, "min.cleanable.dirty.ratio": 0.0}
