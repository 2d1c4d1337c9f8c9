# BUILD_TYPE is release, asan (ASan and UBSan) or tsan.
BUILD_TYPE ?= release
BUILD_DIRECTORY := build/$(BUILD_TYPE)
SANITIZERS_asan := address,undefined
SANITIZERS_tsan := thread
# One job per core, and per GiB of memory.
JOBS ?= $(shell tools/count_jobs.sh)
# Debian's interpreter, which sees the packages that apt installs.
PYTHON := /usr/bin/python3
# The commit of version 0.5.0.
PREVIOUS_RELEASE ?= 0c234703
PREVIOUS_DIRECTORY := build/$(PREVIOUS_RELEASE)

export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export ROWAN_BINARY := $(abspath $(BUILD_DIRECTORY))/rowan

.PHONY: all configure demo package test test-applications test-upgrade lint format clean
.NOTPARALLEL:

all: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) rowan

configure:
	@tools/install_packages.sh tools/packages.txt $(wildcard tools/packages-$(shell uname -m).txt)
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
	  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DROWAN_SANITIZERS=$(SANITIZERS_$(BUILD_TYPE))

demo: all
	@exec $(PYTHON) tools/demo.py

package: all
	@tools/install_packages.sh tools/packages-packaging.txt
	tools/build_packages.sh $(ROWAN_BINARY) build/packages

# SUITES selects among unit, models and python.
test: configure
	@tools/install_packages.sh tools/packages-test.txt tools/packages-packaging.txt \
	  $(wildcard tools/packages-test-$(shell uname -m).txt)
	ninja -C $(BUILD_DIRECTORY) -j $(JOBS) rowan tests
	@tools/raise_fuse_page_limit.sh
	@exec $(PYTHON) tools/run_tests.py --build-directory $(BUILD_DIRECTORY) --jobs $(JOBS) $(SUITES)

# Separate from `test`, because Blender is a download of several hundred MB, and the clone is a second build.
test-applications: all
	@tools/install_packages.sh tools/packages-test.txt tools/packages-applications.txt
	$(PYTHON) -m pytest tests/applications/check_*.py

# Separate from `test`, because it builds the previous release, and needs the repository's history for that.
test-upgrade: all
	@tools/install_packages.sh tools/packages-test.txt
	mkdir -p $(PREVIOUS_DIRECTORY)
	git archive $(PREVIOUS_RELEASE) | tar -x -C $(PREVIOUS_DIRECTORY)
	$(MAKE) -C $(PREVIOUS_DIRECTORY) BUILD_TYPE=release
	ROWAN_PREVIOUS_BINARY=$(abspath $(PREVIOUS_DIRECTORY))/build/release/rowan $(PYTHON) -m pytest tests/upgrade/check_*.py

lint: configure
	@tools/install_packages.sh tools/packages-lint.txt
	ninja -C $(BUILD_DIRECTORY) build.ninja
	tools/lint.sh $(BUILD_DIRECTORY) $(JOBS)

format:
	@tools/install_packages.sh tools/packages-lint.txt
	find src tests \( -name '*.h' -o -name '*.cc' \) -print0 | xargs -0 -P $(JOBS) -n 16 clang-format-19 -i

clean:
	rm -rf build
