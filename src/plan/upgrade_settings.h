#pragma once

namespace lockstep {

// With 'true', the user states that the job's options are those of a checkpoint that has not stored them.
inline constexpr char kOptionsUnchangedKey[] = "lockstep.upgrade.options-unchanged";

// With 'true', the stored queries that would be refused as new ones continue, with rows that can differ from Flink's.
inline constexpr char kKeepRefusedQueriesKey[] = "lockstep.upgrade.keep-refused-queries";

}  // namespace lockstep
