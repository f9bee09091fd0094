#include "parquet_plugin/plugin.h"

extern "C" const lockstep::ParquetPlugin kLockstepParquetPlugin = {&lockstep::OpenParquetReader,
                                                                   &lockstep::CreateParquetWriter};
