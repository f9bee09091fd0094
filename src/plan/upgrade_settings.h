#pragma once

namespace lockstep {

// With 'true', the user states that the job's options are those of a checkpoint that has not stored them.
inline constexpr char kOptionsUnchangedKey[] = "lockstep.upgrade.options-unchanged";

}  // namespace lockstep
