// Protobuf's wire format for cold messages, without generated code: a constant table describes each type, and one
// function converts between that format and the positional encoding. Field N of a struct has the tag N + 1.
#pragma once

#include <span>

#include "rpc/method.h"

namespace rowan {

struct MessageSchema {
  enum Kind : uint8_t { kVarint, kBytes, kStruct, kPair, kList, kVariant, kResult };

  Kind kind = kVarint;
  std::span<const MessageSchema> parts;
  size_t base_field_count = 0;
};

template <typename T>
constexpr MessageSchema MakeSchema();

template <typename List>
struct PartSchemas;
template <typename... Parts>
struct PartSchemas<TypeList<Parts...>> {
  static constexpr std::array<MessageSchema, sizeof...(Parts)> kSchemas{MakeSchema<Parts>()...};
};

template <typename T>
constexpr MessageSchema MakeSchema() {
  if constexpr (HasAddedFields<T>) {
    return {MessageSchema::kStruct, PartSchemas<FieldTypes<T>>::kSchemas, T::kBaseFieldCount};
  } else if constexpr (requires { typename Codec<T>::Struct; }) {
    return {MessageSchema::kStruct, PartSchemas<FieldTypes<T>>::kSchemas, kFieldCount<T>};
  } else if constexpr (std::is_same_v<T, Status>) {
    return {MessageSchema::kStruct, PartSchemas<TypeList<decltype(T::code), std::string>>::kSchemas, 2};
  } else if constexpr (requires { typename Codec<T>::Parts; }) {
    // An optional has the encoding of a list.
    const MessageSchema::Kind kind = requires(T value) { value.ok(); }      ? MessageSchema::kResult
                                     : requires { typename T::first_type; } ? MessageSchema::kPair
                                     : requires(T value) { value.index(); } ? MessageSchema::kVariant
                                                                            : MessageSchema::kList;
    return {kind, PartSchemas<typename Codec<T>::Parts>::kSchemas};
  } else {
    return {requires(T value){value.size();
  }
  ? MessageSchema::kBytes : MessageSchema::kVarint
};
}  // namespace rowan
}

template <typename T>
inline constexpr MessageSchema kSchema = MakeSchema<T>();

// The catalog's methods, and those that only administrators call.
constexpr bool IsCold(const Method& method) { return method.id / 100 == 2 || method.required_role == Role::kAdmin; }

// A Protobuf body is a message with the value in field 15. That tag exceeds the field count of any request.
bool IsProtobufRequest(const Buffer& request);
Buffer ConvertToProtobuf(const MessageSchema& schema, const BufferList& positional);
Result<Buffer> ConvertFromProtobuf(const MessageSchema& schema, const Buffer& protobuf);

}  // namespace rowan
