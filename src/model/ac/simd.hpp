#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <complex>
#include <cstdint>
#include <cstring>
#include <functional>
#include <type_traits>

#if defined(__x86_64__) && !defined(__clang__)
#include <sys/platform/x86.h>
#endif

/// Arithmetic that is written once for a `Real`, which is `double` or a `Vector` of independent
/// lanes. A lane's result does not depend on the other lanes or on the instruction set.
///
/// Eigen and `std::experimental::simd` select their instruction set at compile time, so they cannot
/// serve one binary for every processor.
namespace zomara::simd {

/// `Count` lanes of 32 bits fill one register, and lanes of 64 bits fill two. The calling
/// convention depends on the instruction set, so only an inline function may take or return a
/// `Vector` by value. Do not declare a local one `const`: g++ 12 then keeps it in memory.
template <typename Element, std::size_t Count>
struct alignas(4 * Count) Vector {
  using Register [[gnu::vector_size(4 * Count)]] = Element;
  using Integer = std::conditional_t<sizeof(Element) == 4, std::int32_t, std::int64_t>;
  using Mask = Vector<Integer, Count>;  ///< A lane is 0 or -1.
  static constexpr std::size_t register_count = sizeof(Element) / 4;

  Register registers[register_count];  // NOLINT(*-c-arrays): std::array drops `vector_size`.

  Vector() = default;
  Vector(double value) {  // NOLINT(*-explicit-*): a constant applies to every lane.
    registers[0] = static_cast<Element>(value) + Register{};
    registers[register_count - 1] = registers[0];
  }

  template <typename Function, typename... Operands>
  static Vector map_registers(Function function, const Operands&... operands) {
    Vector result;
    result.registers[0] = function(operands.registers[0]...);
    if constexpr (register_count == 2) {
      result.registers[1] = function(operands.registers[1]...);
    }
    return result;
  }

  friend Vector operator+(const Vector& a, const Vector& b) {
    return map_registers(std::plus(), a, b);
  }
  friend Vector operator-(const Vector& a, const Vector& b) {
    return map_registers(std::minus(), a, b);
  }
  friend Vector operator*(const Vector& a, const Vector& b) {
    return map_registers(std::multiplies(), a, b);
  }
  friend Vector operator/(const Vector& a, const Vector& b) {
    return map_registers(std::divides(), a, b);
  }
  friend Vector operator&&(const Vector& a, const Vector& b) {
    return map_registers(std::bit_and(), a, b);
  }
  friend Vector operator||(const Vector& a, const Vector& b) {
    return map_registers(std::bit_or(), a, b);
  }
  friend Mask operator!=(const Vector& a, const Vector& b) {
    return Mask::map_registers(std::not_equal_to(), a, b);
  }
  friend Mask operator<(const Vector& a, const Vector& b) {
    return Mask::map_registers(std::less(), a, b);
  }
  friend Mask operator>(const Vector& a, const Vector& b) { return b < a; }
  Vector operator-() const { return map_registers(std::negate(), *this); }
  Vector operator!() const { return map_registers(std::bit_not(), *this); }
  Vector& operator+=(const Vector& other) { return *this = *this + other; }
  Vector& operator-=(const Vector& other) { return *this = *this - other; }
  Vector& operator*=(const Vector& other) { return *this = *this * other; }
  Vector& operator/=(const Vector& other) { return *this = *this / other; }
};

/// `Wide` has the lanes of `Real`, in double precision.
template <typename Real>
struct Traits {
  static constexpr std::size_t lane_count = 1;
  using Element = Real;
  using Mask = bool;
  using Wide = double;
};

template <typename Type, std::size_t Count>
struct Traits<Vector<Type, Count>> {
  static constexpr std::size_t lane_count = Count;
  using Element = Type;
  using Mask = typename Vector<Type, Count>::Mask;
  using Wide = Vector<double, Count>;
};

template <typename Real>
inline constexpr std::size_t lane_count = Traits<Real>::lane_count;
template <typename Real>
using Mask = typename Traits<Real>::Mask;
template <typename Real>
using Wide = typename Traits<Real>::Wide;
template <typename Real>
using LaneArray = std::array<typename Traits<Real>::Element, lane_count<Real>>;

template <typename Real>
LaneArray<Real> to_array(Real value) {
  return std::bit_cast<LaneArray<Real>>(value);
}

/// Applies `function` to each lane, and converts its results to the elements of `Result`.
template <typename Result, typename Real, typename Function = std::identity>
Result map_lanes(Real value, Function function = {}) {
  const LaneArray<Real> lanes = to_array(value);
  LaneArray<Result> results;
#pragma GCC unroll 1  // An unrolled loop is vectorized only in part.
  for (std::size_t lane = 0; lane < lane_count<Real>; ++lane) {
    results[lane] = function(lanes[lane]);
  }
  return std::bit_cast<Result>(results);
}

template <typename Result, typename Real>
std::complex<Result> map_lanes(const std::complex<Real>& value) {
  return {map_lanes<Result>(value.real()), map_lanes<Result>(value.imag())};
}

template <typename Mask>
bool is_any_set(Mask mask) {
  return to_array(mask) != LaneArray<Mask>{};
}

inline double select(bool condition, double a, double b) { return condition ? a : b; }

template <typename Element, std::size_t Count>
Vector<Element, Count> select(Mask<Vector<Element, Count>> condition, Vector<Element, Count> a,
                              std::type_identity_t<Vector<Element, Count>> b) {
  const auto select_bits = []<typename Bits, typename Register>(Bits mask, Register a, Register b) {
    return reinterpret_cast<Register>((mask & reinterpret_cast<Bits>(a)) |
                                      (~mask & reinterpret_cast<Bits>(b)));
  };
  return Vector<Element, Count>::map_registers(select_bits, condition, a, b);
}

template <typename Real>
std::complex<Real> select(Mask<Real> condition, const std::complex<Real>& a,
                          const std::complex<Real>& b) {
  return {select(condition, a.real(), b.real()), select(condition, a.imag(), b.imag())};
}

template <typename Real>
Real min(Real a, std::type_identity_t<Real> b) {
  return select(b < a, b, a);
}

template <typename Real>
Real max(Real a, std::type_identity_t<Real> b) {
  return select(a < b, b, a);
}

template <typename Real>
Real clamp(Real value, std::type_identity_t<Real> low, std::type_identity_t<Real> high) {
  return min(max(value, low), high);
}

template <typename Real>
Real abs(Real value) {
  return max(value, -value);
}

template <typename Real>
Real sqrt(Real value) {
  return map_lanes<Real>(value, [](auto lane) { return std::sqrt(lane); });
}

template <typename Real>
Real norm(const std::complex<Real>& value) {
  return value.real() * value.real() + value.imag() * value.imag();
}

template <typename Value, typename Real>
struct Rebind {
  using Type = Real;
};

template <template <typename> typename Structure, typename Real>
struct Rebind<Structure<double>, Real> {
  using Type = Structure<Real>;
};

/// Returns `function(items[lane])` in each lane; lanes past the last item repeat it. The function
/// returns a `double`, or a `Structure<double>` of nothing but doubles for a `Structure<Real>`.
template <typename Real, typename Items, typename Function>
auto gather_lanes(const Items& items, Function function) {
  using Value = std::remove_cvref_t<decltype(std::invoke(function, items[0]))>;
  // NOLINTNEXTLINE(bugprone-sizeof-expression): `Value` can be `double`.
  using Fields = std::array<double, sizeof(Value) / sizeof(double)>;
  std::array<LaneArray<Real>, std::tuple_size_v<Fields>> result;
  for (std::size_t lane = 0; lane < lane_count<Real>; ++lane) {
    const auto fields =
        std::bit_cast<Fields>(std::invoke(function, items[std::min(lane, items.size() - 1)]));
    for (std::size_t field = 0; field < fields.size(); ++field) {
      result[field][lane] = fields[field];
    }
  }
  return std::bit_cast<typename Rebind<Value, Real>::Type>(result);
}

template <typename Real>
double get_lane(const Real& value, std::size_t lane) {
  return reinterpret_cast<const typename Traits<Real>::Element*>(&value)[lane];
}

/// The inverse of `gather_lanes`.
template <template <typename> typename Structure, typename Real>
Structure<double> get_lane(const Structure<Real>& value, std::size_t lane) {
  std::array<double, sizeof(value) / sizeof(LaneArray<Real>)> fields;
  for (std::size_t field = 0; field < fields.size(); ++field) {
    fields[field] = get_lane(reinterpret_cast<const Real*>(&value)[field], lane);
  }
  return std::bit_cast<Structure<double>>(fields);
}

template <typename Real>
void set_lane(Real& value, std::size_t lane, double item) {
  reinterpret_cast<typename Traits<Real>::Element*>(&value)[lane] = item;
}

/// The inverse of `get_lane`.
template <template <typename> typename Structure, typename Real>
void set_lane(Structure<Real>& value, std::size_t lane, const Structure<double>& item) {
  using Element = typename Traits<Real>::Element;
  const auto fields = std::bit_cast<std::array<double, sizeof item / sizeof(double)>>(item);
  for (std::size_t field = 0; field < fields.size(); ++field) {
    reinterpret_cast<Element*>(&value)[field * lane_count<Real> + lane] = fields[field];
  }
}

using Float4 = Vector<float, 4>;
using Float8 = Vector<float, 8>;
using Float16 = Vector<float, 16>;

// Clang's `flatten` is not recursive.
#if defined(__x86_64__) && !defined(__clang__)
#define ZOMARA_TARGET(features) [[gnu::target(features), gnu::flatten]]

/// `GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX512DQ,-AVX2` selects the narrower vectors.
inline std::size_t get_native_lane_count() {
  return CPU_FEATURE_ACTIVE(AVX512DQ) ? 16 : CPU_FEATURE_ACTIVE(AVX2) ? 8 : 4;
}
#else
#define ZOMARA_TARGET(features)

inline std::size_t get_native_lane_count() { return 4; }
#endif

template <typename Function>
ZOMARA_TARGET("avx512dq")
void run_with_avx512(const Function& function) {
  function();
}

template <typename Function>
ZOMARA_TARGET("avx2")
void run_with_avx2(const Function& function) {
  function();
}

template <typename Function>
[[gnu::flatten]] void run_with_baseline(const Function& function) {
  function();
}

#undef ZOMARA_TARGET

/// Calls `function`, compiled with all that it inlines for the registers of `Real`. That must have
/// at most `get_native_lane_count()` lanes.
template <typename Real, typename Function>
void run_vectorized(const Function& function) {
  if constexpr (lane_count<Real> == 16) {
    run_with_avx512(function);
  } else if constexpr (lane_count<Real> == 8) {
    run_with_avx2(function);
  } else {
    run_with_baseline(function);
  }
}

/// Reads consecutive floats, which need no alignment.
template <typename Real>
Real load_lanes(const float* values) {
  Real result;
  std::memcpy(&result, values, sizeof result);
  return result;
}

template <typename Real>
void store_lanes(Real value, float* values) {
  std::memcpy(values, &value, sizeof value);
}

/// Calls `function.operator()<Real>(first, count)` for consecutive batches of `item_count` items,
/// with the processor's widest vector of floats.
template <typename Function>
void for_each_batch(std::size_t item_count, const Function& function) {
  const std::size_t batch_size = get_native_lane_count();
  for (std::size_t first = 0; first < item_count; first += batch_size) {
    const std::size_t count = std::min(batch_size, item_count - first);
    if (batch_size == 16) {
      function.template operator()<Float16>(first, count);
    } else if (batch_size == 8) {
      function.template operator()<Float8>(first, count);
    } else {
      function.template operator()<Float4>(first, count);
    }
  }
}

}  // namespace zomara::simd
