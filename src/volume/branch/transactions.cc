#include "volume/operations/operations.h"

namespace rowan::volume {

OperationResult ApplyOperation(const OperationContext&, const BeginTransaction&) {
  return MakeError(ErrorCode::kNotSupported);
}

OperationResult ApplyOperation(const OperationContext&, const CommitTransaction&) {
  return MakeError(ErrorCode::kNotSupported);
}

OperationResult ApplyOperation(const OperationContext&, const AbortTransaction&) {
  return MakeError(ErrorCode::kNotSupported);
}

OperationResult ApplyOperation(const OperationContext&, const KeepTransaction&) {
  return MakeError(ErrorCode::kNotSupported);
}

}  // namespace rowan::volume
