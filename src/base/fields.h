// Access to the fields of an aggregate by position. Boost.PFR does the same at several times the compile time
// (journal/encoding.md).
#pragma once

#include <cstddef>
#include <type_traits>
#include <utility>

namespace rowan {
namespace internal {

struct AnyField {
  // Never called. It needs a definition for types without linkage.
  template <typename T>
  operator T() const {  // NOLINT(google-explicit-constructor)
    __builtin_unreachable();
  }
};

template <typename T, typename... Fields>
consteval size_t CountFields() {
  if constexpr (requires { T{Fields()..., AnyField()}; }) {
    return CountFields<T, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

}  // namespace internal

// Requires that T has no base class and no array field, and that every field has a default value.
template <typename T>
inline constexpr size_t kFieldCount = internal::CountFields<T>();

// Calls `visitor` once, with references to all fields of `value` as its arguments.
template <typename T, typename Visitor>
[[gnu::always_inline]] inline auto VisitFields(T& value, Visitor visitor) {
  constexpr size_t kCount = kFieldCount<std::remove_const_t<T>>;
  static_assert(kCount <= 32, "add lines for more fields below");
#define ROWAN_INTERNAL_VISIT(count, ...) \
  if constexpr (kCount == (count)) {     \
    auto& [__VA_ARGS__] = value;         \
    return visitor(__VA_ARGS__);         \
  }
  if constexpr (kCount == 0) return visitor();
  ROWAN_INTERNAL_VISIT(1, a)
  ROWAN_INTERNAL_VISIT(2, a, b)
  ROWAN_INTERNAL_VISIT(3, a, b, c)
  ROWAN_INTERNAL_VISIT(4, a, b, c, d)
  ROWAN_INTERNAL_VISIT(5, a, b, c, d, e)
  ROWAN_INTERNAL_VISIT(6, a, b, c, d, e, f)
  ROWAN_INTERNAL_VISIT(7, a, b, c, d, e, f, g)
  ROWAN_INTERNAL_VISIT(8, a, b, c, d, e, f, g, h)
  ROWAN_INTERNAL_VISIT(9, a, b, c, d, e, f, g, h, i)
  ROWAN_INTERNAL_VISIT(10, a, b, c, d, e, f, g, h, i, j)
  ROWAN_INTERNAL_VISIT(11, a, b, c, d, e, f, g, h, i, j, k)
  ROWAN_INTERNAL_VISIT(12, a, b, c, d, e, f, g, h, i, j, k, l)
  ROWAN_INTERNAL_VISIT(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  ROWAN_INTERNAL_VISIT(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  ROWAN_INTERNAL_VISIT(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  ROWAN_INTERNAL_VISIT(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  ROWAN_INTERNAL_VISIT(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  ROWAN_INTERNAL_VISIT(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  ROWAN_INTERNAL_VISIT(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  ROWAN_INTERNAL_VISIT(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
  ROWAN_INTERNAL_VISIT(21, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u)
  ROWAN_INTERNAL_VISIT(22, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v)
  ROWAN_INTERNAL_VISIT(23, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w)
  ROWAN_INTERNAL_VISIT(24, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x)
  ROWAN_INTERNAL_VISIT(25, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y)
  ROWAN_INTERNAL_VISIT(26, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z)
  ROWAN_INTERNAL_VISIT(27, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa)
  ROWAN_INTERNAL_VISIT(28, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab)
  ROWAN_INTERNAL_VISIT(29, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab, ac)
  ROWAN_INTERNAL_VISIT(30, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab, ac, ad)
  ROWAN_INTERNAL_VISIT(31, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab, ac, ad,
                       ae)
  ROWAN_INTERNAL_VISIT(32, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, aa, ab, ac, ad,
                       ae, af)
#undef ROWAN_INTERNAL_VISIT
}

template <typename... Types>
struct TypeList {};

namespace internal {

struct FieldTypeLister {
  template <typename... Fields>
  TypeList<Fields...> operator()(const Fields&...) const {
    return {};
  }
};

}  // namespace internal

template <typename T>
using FieldTypes = decltype(VisitFields(std::declval<const T&>(), internal::FieldTypeLister()));

// Converts between two formats of the same content, by position. Once their fields differ it does not compile, and the
// caller must name the fields instead.
template <typename Target, typename Source>
Target ConvertFields(Source source) {
  static_assert(std::is_same_v<FieldTypes<Target>, FieldTypes<Source>>);
  return VisitFields(source, [](auto&... fields) { return Target{std::move(fields)...}; });
}

}  // namespace rowan
