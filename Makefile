# BUILD_TYPE is release, asan (ASan and UBSan) or tsan.
BUILD_TYPE ?= release
BUILD_DIRECTORY := build/$(BUILD_TYPE)
SANITIZERS_asan := address,undefined
SANITIZERS_tsan := thread

export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: all configure

all: configure
	ninja -C $(BUILD_DIRECTORY) rowan

configure:
	test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
	  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DROWAN_SANITIZERS=$(SANITIZERS_$(BUILD_TYPE))
