# The sink interface

**Problem.** `Sink` had 30 virtual methods, for staging, publishing and reading back. A new connector could not tell which it needed, and the simulator's wrapper had to forward each by hand.

**Options.** An abstract `Sink` that creates a committer for each caller would have changed the lifetime of Kafka's marker producer, which one mutex shares between attempts. So `Sink` is a concrete
holder of plain properties, an encoder factory, one committer and one reader. Each part has its own header, so a change of one rebuilds only its users.

**Names of connectors and formats.** No code outside `connectors` and `formats` compares one, except the table in `plan/connector_traits.cpp`, which the binder and the
planner need below those layers. `connectors/payload_layout.h` describes payloads, `connectors/log_partition.h` has the offset ranges that replays use, and
`formats/bulk_format.h` the readers and writers of formats with a footer. Virtual methods on `Source` were the alternative for the ranges; with one log connector, functions were less code.

**Not done.** `SinkReader` keeps optional methods that only files or only Kafka implement. `plan/option_class.cpp` lists every connector's options, and the functions for
skip entries in `filesystem/file_source.h` test for the file source.
