// The binary encoding of all messages, log entries and stored records, derived from plain aggregates.
//
// Integers are varints. A struct is its field count followed by its fields, and a variant is its index followed by the
// alternative. Decoding is safe on untrusted input, and a decoded Buffer is a slice of the input, not a copy.
//
// To extend a struct that has been released, append the field, and declare how many fields the struct had at first:
//
//   static constexpr size_t kBaseFieldCount = 2;
//
// Each field after those is an added field. It is encoded with its length, so that a reader that does not know it can
// skip it. Trailing added fields that have their default values are left out, so a value that uses none of them has
// exactly its original encoding. The default value of an added field is therefore part of the format.
#pragma once

#include <algorithm>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/fields.h"
#include "base/formats.h"
#include "base/ids.h"
#include "base/status.h"

namespace rowan {

// The encodable type with no content, for responses that carry only success.
struct Empty {
  using Format = FrozenValueFormat;
  bool operator==(const Empty&) const = default;
};

// What a decoder does with an added field that this build does not have.
enum class UnknownFields : uint8_t {
  kReject,  // For log entries and stored records, which must not be applied or rewritten in part.
  kSkip,    // For messages.
};

// Whether the encoding of an error has its ErrorCause. A decoder accepts both forms: see legacy_errors.h.
enum class ErrorCauses : uint8_t {
  kOmit,     // For log entries and stored records.
  kInclude,  // For responses.
};

inline constexpr size_t kMaxVarintBytes = 10;

class Encoder {
 public:
  Encoder() = default;
  explicit Encoder(ErrorCauses error_causes) : error_causes_(error_causes) {}
  Encoder(const Encoder&) = delete;
  Encoder& operator=(const Encoder&) = delete;

  void WriteVarint(uint64_t value) {
    char* cursor = Reserve(kMaxVarintBytes);
    for (; value >= 0x80; value >>= 7) *cursor++ = static_cast<char>(value | 0x80);
    *cursor++ = static_cast<char>(value);
    cursor_ = cursor;
  }
  void WriteBytes(std::string_view bytes) {
    char* const cursor = Reserve(bytes.size());
    cursor_ = std::copy(bytes.begin(), bytes.end(), cursor);
  }
  // References a large buffer instead of copying it.
  void WriteBuffer(const Buffer& buffer);
  // Writes the size and then the content of `nested`, and leaves that empty.
  void WriteNested(Encoder& nested);

  ErrorCauses error_causes() const { return error_causes_; }
  size_t size() const { return finished_.size() + (cursor_ - begin_); }
  // Both leave the encoder empty, and without memory of its own.
  BufferList TakeBuffers();
  std::string TakeString();

 private:
  static constexpr size_t kInlineBytes = 256;

  char* Reserve(size_t size) {
    if (static_cast<size_t>(end_ - cursor_) < size) StartChunk(size);
    return cursor_;
  }
  void StartChunk(size_t min_size);
  // Moves the bytes from `begin_` to `cursor_` to `finished_`.
  void FinishPending();

  ErrorCauses error_causes_ = ErrorCauses::kOmit;
  BufferList finished_;
  // Short output never leaves `inline_bytes_`. Longer output goes to chunks, which are shared with the result.
  Buffer chunk_;
  char inline_bytes_[kInlineBytes];
  char* begin_ = inline_bytes_;
  char* cursor_ = inline_bytes_;
  char* end_ = inline_bytes_ + kInlineBytes;
};

// After the first malformed value, failed() stays true and every read returns zero or empty.
class Decoder {
 public:
  // `owner`, if not null, contains `input`; decoded Buffers then share it.
  explicit Decoder(std::string_view input, const Buffer* owner = nullptr,
                   UnknownFields unknown_fields = UnknownFields::kReject);

  uint64_t ReadVarint() {
    if (input_.empty() || static_cast<uint8_t>(input_.front()) >= 0x80) return ReadLongVarint();
    const auto value = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return value;
  }
  std::string_view ReadBytes(uint64_t length);
  Buffer ReadBuffer(uint64_t length);
  // Fails if the input cannot hold that many elements, or if they would take far more memory than the input.
  size_t ReadElementCount(size_t element_size);
  // Reads the length of an added field. Pass the result to EndAddedField, which fails unless exactly that was read.
  size_t BeginAddedField();
  void EndAddedField(size_t expected_remaining_size);
  // Fails unless unknown fields are to be skipped.
  void SkipUnknownFields(uint64_t count);

  void Fail();
  bool failed() const { return failed_; }
  std::string_view remaining() const { return input_; }

 private:
  uint64_t ReadLongVarint();

  std::string_view input_;
  const Buffer* owner_;
  size_t allocation_budget_;
  UnknownFields unknown_fields_;
  bool failed_ = false;
};

// Specialize for a type that is not an aggregate. One that encodes other types lists them as `Parts`.
template <typename T>
struct Codec;

template <typename T>
void EncodeValue(Encoder& encoder, const T& value) {
  Codec<T>::Encode(encoder, value);
}
template <typename T>
void DecodeValue(Decoder& decoder, T& value) {
  Codec<T>::Decode(decoder, value);
}

template <typename T>
std::string EncodeToString(const T& value) {
  Encoder encoder;
  EncodeValue(encoder, value);
  return encoder.TakeString();
}

// Equality of encodable values, which need no operator==. It is fast if `right` is a default value.
template <typename T>
bool HaveEqualEncodings(const T& left, const T& right) {
  if constexpr (requires { left.empty(); }) {
    if (left.empty() || right.empty()) return left.empty() == right.empty();
  } else if constexpr (requires { left.has_value(); }) {
    if (!left.has_value() || !right.has_value()) return left.has_value() == right.has_value();
  } else if constexpr (std::is_scalar_v<T> || requires { left.value(); } || requires { left.count(); }) {
    return left == right;
  } else if constexpr (requires { typename Codec<T>::Struct; }) {
    return VisitFields(left, [&](const auto&... left_fields) {
      return VisitFields(
          right, [&](const auto&... right_fields) { return (HaveEqualEncodings(left_fields, right_fields) && ...); });
    });
  }
  return EncodeToString(left) == EncodeToString(right);
}

template <typename T>
struct Codec {
  static_assert(std::is_aggregate_v<T>);
  using Struct = T;

  static void Encode(Encoder& encoder, const T& value) {
    encoder.WriteVarint(kFieldCount<T>);
    VisitFields(value, [&](const auto&... fields) { (EncodeValue(encoder, fields), ...); });
  }
  static void Decode(Decoder& decoder, T& value) {
    const uint64_t field_count = decoder.ReadVarint();
    VisitFields(value, [&](auto&... fields) {
      [[maybe_unused]] size_t index = 0;
      ((index++ < field_count ? DecodeValue(decoder, fields) : void()), ...);
    });
    if (field_count > kFieldCount<T>) decoder.SkipUnknownFields(field_count - kFieldCount<T>);
  }
};

template <typename T>
concept HasAddedFields = requires { T::kBaseFieldCount; };

template <HasAddedFields T>
struct Codec<T> {
  static_assert(T::kBaseFieldCount <= kFieldCount<T>);
  using Struct = T;

  static void Encode(Encoder& encoder, const T& value) {
    const size_t field_count = CountUsedFields(value);
    encoder.WriteVarint(field_count);
    VisitFields(value, [&](const auto&... fields) {
      size_t index = 0;
      ((index < field_count ? EncodeField(encoder, index++, fields) : void()), ...);
    });
  }
  static void Decode(Decoder& decoder, T& value) {
    const uint64_t field_count = decoder.ReadVarint();
    VisitFields(value, [&](auto&... fields) {
      size_t index = 0;
      ((index < field_count ? DecodeField(decoder, index++, fields) : void()), ...);
    });
    if (field_count > kFieldCount<T>) decoder.SkipUnknownFields(field_count - kFieldCount<T>);
  }

  // The number of fields that the encoding of `value` has.
  static size_t CountUsedFields(const T& value) {
    static const T* const default_value = new T{};  // Never destroyed: other threads may encode during exit.
    return VisitFields(value, [](const auto&... fields) {
      return VisitFields(*default_value, [&](const auto&... default_fields) {
        size_t used_count = T::kBaseFieldCount;
        size_t count = 0;
        ((used_count =
              ++count > T::kBaseFieldCount && !HaveEqualEncodings(fields, default_fields) ? count : used_count),
         ...);
        return used_count;
      });
    });
  }

 private:
  static void EncodeField(Encoder& encoder, size_t index, const auto& field) {
    if (index < T::kBaseFieldCount) return EncodeValue(encoder, field);
    Encoder nested(encoder.error_causes());
    EncodeValue(nested, field);
    encoder.WriteNested(nested);
  }
  static void DecodeField(Decoder& decoder, size_t index, auto& field) {
    if (index < T::kBaseFieldCount) return DecodeValue(decoder, field);
    const size_t remaining_size = decoder.BeginAddedField();
    DecodeValue(decoder, field);
    decoder.EndAddedField(remaining_size);
  }
};

template <std::unsigned_integral T>
struct Codec<T> {
  static void Encode(Encoder& encoder, T value) { encoder.WriteVarint(value); }
  static void Decode(Decoder& decoder, T& value) {
    const uint64_t wide = decoder.ReadVarint();
    value = static_cast<T>(wide);
    if (static_cast<uint64_t>(value) != wide) decoder.Fail();
  }
};

// Zigzag encoding keeps small negative values short.
template <std::signed_integral T>
struct Codec<T> {
  static void Encode(Encoder& encoder, int64_t value) {
    encoder.WriteVarint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }
  static void Decode(Decoder& decoder, T& value) {
    const uint64_t zigzag = decoder.ReadVarint();
    const auto wide = static_cast<int64_t>((zigzag >> 1) ^ -(zigzag & 1));
    value = static_cast<T>(wide);
    if (value != wide) decoder.Fail();
  }
};

// An enumerator is not range-checked: code that switches on a decoded one needs a default branch.
template <typename T>
  requires std::is_enum_v<T>
struct Codec<T> {
  static void Encode(Encoder& encoder, T value) { EncodeValue(encoder, static_cast<std::underlying_type_t<T>>(value)); }
  static void Decode(Decoder& decoder, T& value) {
    std::underlying_type_t<T> number{};
    DecodeValue(decoder, number);
    value = static_cast<T>(number);
  }
};

template <typename Tag>
struct Codec<Id<Tag>> {
  static void Encode(Encoder& encoder, Id<Tag> id) { encoder.WriteVarint(id.value()); }
  static void Decode(Decoder& decoder, Id<Tag>& id) { id = Id<Tag>(decoder.ReadVarint()); }
};

template <>
struct Codec<std::chrono::nanoseconds> {
  static void Encode(Encoder& encoder, std::chrono::nanoseconds value) { EncodeValue(encoder, value.count()); }
  static void Decode(Decoder& decoder, std::chrono::nanoseconds& value) {
    int64_t count = 0;
    DecodeValue(decoder, count);
    value = std::chrono::nanoseconds(count);
  }
};

template <>
struct Codec<std::string> {
  static void Encode(Encoder& encoder, std::string_view value) {
    encoder.WriteVarint(value.size());
    encoder.WriteBytes(value);
  }
  static void Decode(Decoder& decoder, std::string& value) { value = decoder.ReadBytes(decoder.ReadVarint()); }
};

template <>
struct Codec<Buffer> {
  static void Encode(Encoder& encoder, const Buffer& value) {
    encoder.WriteVarint(value.size());
    encoder.WriteBuffer(value);
  }
  static void Decode(Decoder& decoder, Buffer& value) { value = decoder.ReadBuffer(decoder.ReadVarint()); }
};

template <>
struct Codec<BufferList> {
  static void Encode(Encoder& encoder, const BufferList& value) {
    encoder.WriteVarint(value.size());
    for (const Buffer& buffer : value.buffers()) encoder.WriteBuffer(buffer);
  }
  static void Decode(Decoder& decoder, BufferList& value) { value = decoder.ReadBuffer(decoder.ReadVarint()); }
};

template <typename T>
struct Codec<std::optional<T>> {
  using Parts = TypeList<T>;
  static void Encode(Encoder& encoder, const std::optional<T>& value) {
    EncodeValue(encoder, value.has_value());
    if (value) EncodeValue(encoder, *value);
  }
  static void Decode(Decoder& decoder, std::optional<T>& value) {
    value.reset();
    if (decoder.ReadVarint() != 0) DecodeValue(decoder, value.emplace());
  }
};

// The code of `status`, with its cause if the encoder includes causes, and then its message.
void EncodeStatusFields(Encoder& encoder, const Status& status);
// Reads what follows the varint `encoded_code`.
Status DecodeStatusFields(Decoder& decoder, uint64_t encoded_code);

template <>
struct Codec<Status> {
  static void Encode(Encoder& encoder, const Status& status);
  static void Decode(Decoder& decoder, Status& status);
};

template <typename T>
struct Codec<Result<T>> {
  using Parts = TypeList<T>;
  static void Encode(Encoder& encoder, const Result<T>& result) {
    if (!result.ok()) return EncodeStatusFields(encoder, result.status());
    EncodeValue(encoder, ErrorCode::kOk);
    EncodeValue(encoder, *result);
  }
  static void Decode(Decoder& decoder, Result<T>& result) {
    const uint64_t encoded_code = decoder.ReadVarint();
    if (encoded_code == 0) return DecodeValue(decoder, *(result = T{}));
    result = DecodeStatusFields(decoder, encoded_code);
  }
};

template <typename First, typename Second>
struct Codec<std::pair<First, Second>> {
  using Parts = TypeList<First, Second>;
  static void Encode(Encoder& encoder, const std::pair<First, Second>& pair) {
    EncodeValue(encoder, pair.first);
    EncodeValue(encoder, pair.second);
  }
  static void Decode(Decoder& decoder, std::pair<First, Second>& pair) {
    DecodeValue(decoder, pair.first);
    DecodeValue(decoder, pair.second);
  }
};

template <typename... Alternatives>
struct Codec<std::variant<Alternatives...>> {
  using Parts = TypeList<Alternatives...>;
  static void Encode(Encoder& encoder, const std::variant<Alternatives...>& variant) {
    encoder.WriteVarint(variant.index());
    std::visit([&](const auto& alternative) { EncodeValue(encoder, alternative); }, variant);
  }
  static void Decode(Decoder& decoder, std::variant<Alternatives...>& variant) {
    const uint64_t encoded_index = decoder.ReadVarint();
    if (encoded_index >= sizeof...(Alternatives)) return decoder.Fail();
    size_t index = 0;
    ((index++ == encoded_index ? DecodeValue(decoder, variant.template emplace<Alternatives>()) : void()), ...);
  }
};

// `Element` is the container's value type without const.
template <typename Container, typename Element>
struct ContainerCodec {
  using Parts = TypeList<Element>;
  static void Encode(Encoder& encoder, const Container& container) {
    encoder.WriteVarint(container.size());
    for (const auto& element : container) EncodeValue(encoder, element);
  }
  static void Decode(Decoder& decoder, Container& container) {
    container.clear();
    size_t count = decoder.ReadElementCount(sizeof(Element));
    if constexpr (requires { container.reserve(count); }) container.reserve(count);
    for (; count > 0 && !decoder.failed(); --count) {
      if constexpr (requires {
                      { container.emplace_back() } -> std::same_as<Element&>;
                    }) {
        DecodeValue(decoder, container.emplace_back());
      } else {
        Element element{};
        DecodeValue(decoder, element);
        container.insert(container.end(), std::move(element));
      }
    }
  }
};

template <typename T>
struct Codec<std::vector<T>> : ContainerCodec<std::vector<T>, T> {};
template <typename T, typename Compare>
struct Codec<std::set<T, Compare>> : ContainerCodec<std::set<T, Compare>, T> {};
template <typename Key, typename Value, typename Compare>
struct Codec<std::map<Key, Value, Compare>> : ContainerCodec<std::map<Key, Value, Compare>, std::pair<Key, Value>> {};

template <typename T>
BufferList EncodeToBuffers(const T& value, ErrorCauses error_causes = ErrorCauses::kOmit) {
  Encoder encoder(error_causes);
  EncodeValue(encoder, value);
  return encoder.TakeBuffers();
}

template <typename T>
Buffer EncodeToBuffer(const T& value) {
  return EncodeToBuffers(value).Flatten();
}

Status MakeMalformedEncodingError(size_t size);

// Returns kCorrupt unless `input` is exactly one T. `owner` is as for Decoder. It accepts every format, so bytes from a
// disk go through Decode or DecodeLogEntry instead.
template <typename T>
Result<T> DecodeAnyFormat(std::string_view input, const Buffer* owner = nullptr,
                          UnknownFields unknown_fields = UnknownFields::kReject) {
  Decoder decoder(input, owner, unknown_fields);
  T value{};
  DecodeValue(decoder, value);
  if (decoder.failed() || !decoder.remaining().empty()) return MakeMalformedEncodingError(input.size());
  return value;
}

// Does not compile unless every struct in T declares `Format` or is a frozen value.
template <typename Format, typename T>
constexpr bool CheckFormat() {
  [[maybe_unused]] const auto check_all = []<typename... Parts>(TypeList<Parts...>) {
    return (CheckFormat<Format, Parts>() && ...);
  };
  if constexpr (requires { typename Codec<T>::Struct; }) {
    static_assert(
        requires {
          requires std::same_as<typename T::Format, Format> || std::same_as<typename T::Format, FrozenValueFormat>;
        }, "T may not be part of this log entry or stored record: see base/formats.h");
    return check_all(FieldTypes<T>());
  } else if constexpr (requires { typename Codec<T>::Parts; }) {
    return check_all(typename Codec<T>::Parts());
  } else {
    return true;
  }
}

// For a stored record.
template <typename T>
Result<T> Decode(std::string_view input, const Buffer* owner = nullptr) {
  static_assert(CheckFormat<StoredRecordFormat, T>());
  return DecodeAnyFormat<T>(input, owner);
}

template <typename T>
Result<T> Decode(const Buffer& input) {
  return Decode<T>(input.view(), &input);
}

// For a request or a response, which a later version may have extended.
template <typename T>
Result<T> DecodeMessage(const Buffer& input) {
  return DecodeAnyFormat<T>(input.view(), &input, UnknownFields::kSkip);
}

}  // namespace rowan
