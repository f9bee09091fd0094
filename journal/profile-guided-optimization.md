# Profile-guided optimization

An earlier trial with ThinLTO saved 3.7% of the main job's CPU. `experiments/unfinished/profile-guidance.patch` has a build option and a training script. It is not merged:
a profile must be recorded after the hot code has stopped changing, and each new one invalidates the compiler cache.

| Question | Choice | Reason |
|---|---|---|
| A two-stage build, or a committed profile | Committed, 3.4 MB | The binary that the tests run must be the one that users get, and training needs a broker. |
| Training | Every workload except Vireo from files, and four of them from Kafka on 3 nodes | Files alone never run LZ4, append order or the exchange. |
| Code that the training missed | `--sparse` and `-pgso=false` | It would count as cold and be optimized for size, including the vector paths of other processors. |
| ThinLTO | Not tried | Each test program would repeat the link-time compilation. |

Processes end with `std::quick_exit`, which writes no profile.

| Attempt | Outcome |
|---|---|
| Counters mapped into the file (`%c`) | `llvm-profdata` reports truncated data, probably for the missing value profile. |
| `at_quick_exit`, one file for each process | Some files were malformed in one of two trainings. Other threads probably change the value profile while it is written. |
| The same with online merging (`%m`) | The one merged file was rejected. |

The patch skips malformed files, which hides that race. Try `-mllvm -disable-vp` with mapped counters first. It also lacks the `make profile` target that it names.
