// Runs at most one task per key, so that a loop can start the work that the state calls for on every pass.
#pragma once

#include <set>

#include "runtime/task.h"

namespace rowan {

template <typename Key>
class KeyedTasks {
 public:
  // `completed` is notified when a task ends.
  explicit KeyedTasks(WaitQueue& completed) : completed_(completed) {}

  // Discards `task` if one with `key` is running.
  void SpawnUnlessRunning(const Key& key, Task<> task) {
    if (keys_.insert(key).second) tasks_.Spawn(RunTask(key, std::move(task)));
  }

 private:
  Task<> RunTask(Key key, Task<> task) {
    co_await task;
    keys_.erase(key);
    completed_.NotifyAll();
  }

  WaitQueue& completed_;
  std::set<Key> keys_;
  TaskGroup tasks_;
};

}  // namespace rowan
