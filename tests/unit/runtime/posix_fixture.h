#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <random>
#include <string>

#include "runtime/disk.h"
#include "runtime/posix_runtime.h"
#include "runtime/synchronization.h"

namespace rowan {

inline std::string GenerateBytes(size_t size, uint32_t seed = 1) {
  std::minstd_rand random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() >> 8);
  return bytes;
}

template <typename T>
Task<> DiscardResult(Task<T> task) {
  static_cast<void>(co_await task);
}

// A PosixRuntime on a temporary data directory.
class PosixFixture : public testing::Test {
 protected:
  PosixFixture() {
    ROWAN_CHECK(mkdtemp(directory_.data()) != nullptr);
    RestartRuntime();
  }
  ~PosixFixture() override {
    runtime_.reset();
    std::filesystem::remove_all(directory_);
  }

  void RestartRuntime(std::optional<TlsFiles> tls = std::nullopt) {
    runtime_.reset();
    runtime_ = *PosixRuntime::Create({.data_directory = directory_, .tls = std::move(tls)});
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return runtime_->Run(std::move(task));
  }

  // Runs `task` up to its first suspension, and then cancels it.
  template <typename T>
  static void StartAndCancel(Task<T> task) {
    TaskGroup group;
    group.Spawn(DiscardResult(std::move(task)));
    RunReadyTasks();
  }

  std::string GetPath(const std::string& name) const { return directory_ + "/" + name; }

  std::string WriteHostFile(const std::string& name, std::string_view content) const {
    std::ofstream(GetPath(name)) << content;
    return GetPath(name);
  }

  std::string ReadHostFile(const std::string& name) const {
    std::ifstream stream(GetPath(name));
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  Disk& disk() { return runtime_->disk(); }

  std::string directory_ = testing::TempDir() + "rowan-runtime-XXXXXX";
  std::unique_ptr<PosixRuntime> runtime_;
};

}  // namespace rowan
