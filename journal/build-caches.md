# Sharing builds and lint results between checkouts

A cold build of the binary took 48 CPU-minutes (1 min 54 s on 32 cores), and each checkout paid it again: ccache hashed absolute paths.
clang-tidy ran on every file at every `make lint`.

| Option | Result |
|---|---|
| ccache with `CCACHE_BASEDIR` and `CCACHE_NOHASHDIR` | Chosen. Paths in debug information are then relative to the build directory. |
| A precompiled header of 28 standard and library headers | 66.7 to 47.7 CPU-s on every 50th source file. Not used: it hides missing includes. |
| `-O1`, `-O0` for development | 56.3 and 41.9 CPU-s on the same files. Not used: such builds share nothing with CI's. |
| Lint only the files that `git diff` names | Not built. It misses the files that include a changed header. |
| Lint keyed by the preprocessed text | Not built. That text lacks comments, so a removed `NOLINT` would pass. |
| Lint keyed by the command and the content of every included file | Chosen. `clang-scan-deps` lists them for the whole project in about 4 s. |

A change to a header such as `types/order_key.h` still rebuilds nearly everything. Only fewer includes would help there.
