#include "simulation/mock_bucket.h"

namespace rowan {
namespace {

// Puts and gets flip different bits. Otherwise a get could undo the damage of a put, which no reader can detect.
Buffer CorruptBytes(const Buffer& bytes, BucketOperation operation) {
  Buffer copy = Buffer::Copy(bytes.view());
  copy.mutable_span()[copy.size() / 2] ^= operation == BucketOperation::kPut ? 1 : 2;
  return copy;
}

class MockBucketClient final : public BucketClient {
 public:
  MockBucketClient(Runtime& runtime, MockBucket& bucket) : runtime_(runtime), bucket_(bucket) {}

  void SetAccess(S3Access access) override { access_ = std::move(access); }

  Task<Status> PutObject(std::string key, Buffer data) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const BucketFault fault, co_await BeginRequest(BucketOperation::kPut, key));
    bucket_.objects[key] = fault.corrupts_bytes ? CorruptBytes(data, BucketOperation::kPut) : data;
    co_return fault.error;
  }

  Task<Result<S3Range>> GetRange(std::string key, uint64_t offset, uint64_t length) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const BucketFault fault, co_await BeginRequest(BucketOperation::kGet, key));
    ROWAN_CO_RETURN_IF_ERROR(fault.error);
    const auto found = bucket_.objects.find(key);
    if (found == bucket_.objects.end()) co_return MakeError(ErrorCode::kNotFound);
    const Buffer& object = found->second;
    if (offset >= object.size()) co_return MakeError(ErrorCode::kOutOfRange);
    const Buffer data = object.Slice(offset, std::min(length, object.size() - offset));
    co_return S3Range{fault.corrupts_bytes ? CorruptBytes(data, BucketOperation::kGet) : data, object.size()};
  }

  Task<Status> DeleteObject(std::string key) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const BucketFault fault, co_await BeginRequest(BucketOperation::kDelete, key));
    bucket_.objects.erase(key);
    co_return fault.error;
  }

  Task<Result<S3Page>> ListObjects(std::string prefix, std::string continuation_token) override {
    ROWAN_CO_ASSIGN_OR_RETURN(const BucketFault fault, co_await BeginRequest(BucketOperation::kList, prefix));
    ROWAN_CO_RETURN_IF_ERROR(fault.error);
    S3Page page;
    for (const auto& [key, object] : bucket_.objects) {
      if (!key.starts_with(prefix) || key <= continuation_token) continue;
      page.entries.push_back({key, object.size()});
      if (page.entries.size() < MockBucket::kPageSize) continue;
      page.continuation_token = key;
      break;
    }
    co_return page;
  }

 private:
  // Fails unless the request is to apply.
  Task<Result<BucketFault>> BeginRequest(BucketOperation operation, const std::string& key) {
    const BucketFault fault = bucket_.choose_fault ? bucket_.choose_fault(operation, key) : BucketFault();
    co_await runtime_.Sleep(fault.delay);
    if (access_.credentials.secret_access_key != bucket_.secret_access_key) {
      co_return MakeError(ErrorCode::kPermissionDenied, "the credentials have expired");
    }
    if (!fault.applies_despite_error) ROWAN_CO_RETURN_IF_ERROR(fault.error);
    co_return fault;
  }

  Runtime& runtime_;
  MockBucket& bucket_;
  S3Access access_;
};

}  // namespace

BucketClientFactory MockBucket::GetClientFactory() {
  return [this](Runtime& runtime) { return std::make_unique<MockBucketClient>(runtime, *this); };
}

}  // namespace rowan
