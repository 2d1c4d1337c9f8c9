// Decides whether the previous release can read a value.
//
// A layout is a TypeList of Released entries. It lists that release's variants, its enums, and its structs that had
// added fields. Any other struct had only its base fields. So whatever is appended later is outside the layout without
// a declaration. `tools/formats.py check` compares the layouts with specs/formats.
#pragma once

#include <ranges>

#include "base/codec.h"

namespace rowan {

// T had `kMemberCount` fields, alternatives or enumerators.
template <typename T, size_t kMemberCount>
struct Released {};

namespace internal {

template <typename T, typename... Types, size_t... kMemberCounts>
constexpr size_t GetReleasedMemberCount(TypeList<Released<Types, kMemberCounts>...> /*layout*/) {
  const size_t listed_count = ((std::is_same_v<T, Types> ? kMemberCounts : 0) + ... + 0);
  if constexpr (HasAddedFields<T>) {
    return std::max(listed_count, T::kBaseFieldCount);
  } else if constexpr (requires { typename Codec<T>::Struct; }) {
    return kFieldCount<T>;
  } else {
    return listed_count;
  }
}

}  // namespace internal

// True if every alternative and enumerator in `value` is in `Layout`, and every field outside it has its default value,
// which the encoding omits.
template <typename Layout, typename T>
bool FitsLayout(const T& value) {
  [[maybe_unused]] static constexpr size_t kMemberCount = internal::GetReleasedMemberCount<T>(Layout());
  [[maybe_unused]] const auto fits_layout = [](const auto& part) { return FitsLayout<Layout>(part); };
  if constexpr (requires { typename Codec<T>::Struct; }) {
    if constexpr (kMemberCount < kFieldCount<T>) {
      if (Codec<T>::CountUsedFields(value) > kMemberCount) return false;
    }
    return VisitFields(value, [&](const auto&... fields) {
      [[maybe_unused]] size_t index = 0;
      return ((index++ >= kMemberCount || fits_layout(fields)) && ...);
    });
  } else if constexpr (std::is_enum_v<T>) {
    return static_cast<size_t>(value) < kMemberCount;
  } else if constexpr (std::is_same_v<T, Status>) {
    return fits_layout(value.code);
  } else if constexpr (!requires { typename Codec<T>::Parts; }) {
    return true;
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return value.index() < kMemberCount && std::visit(fits_layout, value);
  } else if constexpr (std::ranges::range<T>) {
    return std::ranges::all_of(value, fits_layout);
  } else if constexpr (requires { value.second; }) {
    return fits_layout(value.first) && fits_layout(value.second);
  } else {
    return !value.has_value() || fits_layout(*value);
  }
}

}  // namespace rowan
