BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=

.PHONY: all configure

all: configure
	cmake --build $(BUILD_DIRECTORY)

configure: $(BUILD_DIRECTORY)/build.ninja

$(BUILD_DIRECTORY)/build.ninja:
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_OPTIONS)
