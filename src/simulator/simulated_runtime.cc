#include "simulator/simulated_runtime.h"

namespace rowan::simulator {

class SimulatedRuntime::Child final : public ChildLoop {
 public:
  explicit Child(HostResources host) : runtime_(host, host.clock.AddLoop()) {}

  Runtime& runtime() override { return runtime_; }
  void Stop(absl::AnyInvocable<void()> clean_up) override {
    runtime_.loop_->Stop(std::move(clean_up));
    runtime_.host_.clock.RemoveLoop(runtime_.loop_);
  }

 private:
  SimulatedRuntime runtime_;
};

Result<std::unique_ptr<ChildLoop>> SimulatedRuntime::StartLoop(const std::string& /*thread_name*/) {
  return std::unique_ptr<ChildLoop>(std::make_unique<Child>(host_));
}

}  // namespace rowan::simulator
