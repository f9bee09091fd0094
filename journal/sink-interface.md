# The sink interface

**Problem.** `Sink` had 30 virtual methods, for staging, publishing and reading back. A new connector could not tell which it needed, and the simulator's wrapper had to forward each by hand.

**Options.** An abstract `Sink` that creates a committer for each caller would have changed the lifetime of Kafka's marker producer, which one mutex shares between attempts. So `Sink` is a concrete
holder of plain properties, an encoder factory, one committer and one reader. Each part has its own header, so a change of one rebuilds only its users.

**Not done.** No format has a footer, so there are no bulk readers or writers. `SinkReader` keeps optional methods that only files or only Kafka implement.
These places outside `connectors` and `formats` still name a connector or a format:

| Place | What it needs |
|---|---|
| `audit/replay_input.cpp`, `job_change/source_starts.cpp` | Methods of `Source` that move a partition's start, list lost positions and name the start mode |
| `checkpoint/source_layout.cpp`, `cluster/jobs/input_validation.cpp`, `shadow/sink_comparison.cpp` | Properties of `Format`: positional fields, options that move record boundaries, the text of NULL |
| `plan/option_class.cpp`, `plan/tombstone_column.h`, the binder and the refusals in `sql` | A description of each connector in a layer below `connectors` |
| `cli/progress_line.cpp` | A property for a sink that writes to the terminal |
