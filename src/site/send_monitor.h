// Measures whether the replies of one worker queue on their way to hosts. The evidence is TCP's acknowledgements, so
// the queue may be anywhere: in a socket, a traffic shaper, a tunnel or a switch.
#pragma once

#include "rpc/rpc_server.h"
#include "site/spare_capacity.h"

namespace rowan {

// `before` and `after` are results of RpcServer::ListSendProgress. The result has no `duration`.
SendSample CompareSendProgress(const RpcServer::SendProgressMap& before, const RpcServer::SendProgressMap& after);

class SendMonitor {
 public:
  SendMonitor(Runtime& runtime, const RpcServer& server, SpareCapacity& capacity)
      : runtime_(runtime), server_(server), capacity_(capacity) {}

  // Passes samples to `capacity` for about a second. Call it for each read.
  void StartSampling() {
    idle_time_ = {};
    if (sampler_.size() == 0) sampler_.Spawn(RunSampler());
  }

 private:
  Task<> RunSampler();

  Runtime& runtime_;
  const RpcServer& server_;
  SpareCapacity& capacity_;
  Duration idle_time_{};  // Since StartSampling.
  TaskGroup sampler_;
};

}  // namespace rowan
