#include "admin/admin_thread.h"

#include "admin/delegable_client.h"

namespace rowan {

Result<std::unique_ptr<AdminThread>> AdminThread::Start(const ConnectionOptions& options,
                                                        const ServerPoolOptions& pool_options) {
  auto self = std::make_unique<AdminThread>();
  std::future<Status> started = self->started_.get_future();
  self->thread_ = std::thread([owner = self.get(), options, pool_options] {
    if (const Status status = owner->Run(options, pool_options); !status.ok()) {
      owner->started_.set_value(status);
    }
  });
  ROWAN_RETURN_IF_ERROR(started.get());
  return self;
}

AdminThread::~AdminThread() {
  if (stop_requested_ != nullptr) {
    remote_.Post([this](ClusterAccess&) { stop_requested_->Set({}); });
  }
  thread_.join();
}

Status AdminThread::Run(const ConnectionOptions& options, const ServerPoolOptions& pool_options) {
  ROWAN_ASSIGN_OR_RETURN(const auto admin, OpenDelegableClient(options));
  ROWAN_ASSIGN_OR_RETURN(const auto pool, admin->connection().ConnectPool(pool_options));
  ClusterAccess access{admin->groups(), *pool, admin->IsClient()};
  const CallReceiver receiver(admin->runtime(), access);
  Future<Empty> stop_requested;
  remote_ = receiver.remote();
  stop_requested_ = &stop_requested;
  started_.set_value(Status());
  admin->runtime().Run(stop_requested.Get());
  return {};
}

}  // namespace rowan
