BUILD_DIRECTORY ?= ../../build/state_runs
CXXFLAGS = -std=c++20 -O2 -g -march=x86-64-v3 -Wall -Wextra

all: $(BUILD_DIRECTORY)/compare_stores $(BUILD_DIRECTORY)/measure_roofline

$(BUILD_DIRECTORY)/measure_roofline: $(BUILD_DIRECTORY)/measure_roofline.o
	$(CXX) $^ -o $@ -luring

$(BUILD_DIRECTORY)/compare_stores: $(addprefix $(BUILD_DIRECTORY)/,compare_stores.o run_store.o rocksdb_store.o)
	$(CXX) $^ -o $@ -lrocksdb -luring

$(BUILD_DIRECTORY)/%.o: %.cpp $(wildcard *.h)
	@mkdir -p $(@D)
	$(CXX) $(CXXFLAGS) -c $< -o $@
