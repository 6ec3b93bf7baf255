#pragma once

#include <cstdint>
#include <vector>

#include "model/ac/parameters.hpp"

namespace zomara {

/// Gaussian elimination, without pivoting, for matrices that have the sparsity of a network. The
/// order (minimum degree) and the fill-in are computed once; a matrix is then a vector of entries,
/// which may be real, complex or blocks. Entry i < bus count is the diagonal of bus i.
///
/// Eigen's sparse Cholesky solvers need a Hermitian matrix, which an admittance matrix is not, and
/// its sparse LU allocates in each solve and cannot be copied.
class SparseLu {
 public:
  SparseLu(std::size_t bus_count, const std::vector<LineParameters>& lines);

  std::size_t get_entry_count() const { return pivots_.size() + 2 * edges_.size(); }

  /// Calls `function(row, column, entry)` for each entry off the diagonal, fill-in included.
  template <typename Function>
  void for_each_off_diagonal(Function function) const {
    for (std::size_t edge = 0; edge < edges_.size(); ++edge) {
      function(edges_[edge].pivot, edges_[edge].neighbor, get_upper_entry(edge));
      function(edges_[edge].neighbor, edges_[edge].pivot, get_lower_entry(edge));
    }
  }

  /// Adds a series element of `admittance` between the buses of `lines[index]`.
  template <typename Entry>
  void add_branch(std::vector<Entry>& matrix, const std::vector<LineParameters>& lines,
                  std::size_t index, Entry admittance) const {
    matrix[to_index(lines[index].from_bus)] += admittance;
    matrix[to_index(lines[index].to_bus)] += admittance;
    matrix[line_entries_[index].first] -= admittance;
    matrix[line_entries_[index].second] -= admittance;
  }

  /// Replaces `matrix` by its factors L, inverse D and U. `invert` returns an entry's inverse.
  template <typename Entry, typename Invert>
  void factorize_matrix(std::vector<Entry>& matrix, Invert invert) const {
    auto target = update_targets_.begin();
    for (const auto& [bus, begin, end] : pivots_) {
      Entry inverse = invert(matrix[bus]);
      matrix[bus] = inverse;
      for (std::size_t edge = begin; edge < end; ++edge) {
        matrix[get_upper_entry(edge)] = inverse * matrix[get_upper_entry(edge)];
      }
      for (std::size_t row = begin; row < end; ++row) {
        Entry& lower = matrix[get_lower_entry(row)];
        for (std::size_t column = begin; column < end; ++column) {
          matrix[*target++] -= lower * matrix[get_upper_entry(column)];
        }
        lower = lower * inverse;
      }
    }
  }

  /// Replaces the right-hand side `values` by the solution.
  template <typename Entry, typename Values>
  void solve_in_place(const std::vector<Entry>& factors, Values& values) const {
    const Entry* lower = factors.data() + get_lower_entry(0);
    const Entry* upper = factors.data() + get_upper_entry(0);
    for (const auto& [pivot, neighbor] : edges_) {
      values[neighbor] -= multiply_entry(*lower++, values[pivot]);
    }
    for (std::size_t bus = 0; bus < pivots_.size(); ++bus) {
      values[bus] = multiply_entry(factors[bus], values[bus]);
    }
    for (std::size_t edge = edges_.size(); edge-- > 0;) {
      values[edges_[edge].pivot] -= multiply_entry(upper[edge], values[edges_[edge].neighbor]);
    }
  }

 private:
  struct Pivot {
    std::uint32_t bus;
    std::size_t begin_edge;
    std::size_t end_edge;
  };

  /// `pivot` is eliminated before `neighbor`.
  struct Edge {
    std::uint32_t pivot;
    std::uint32_t neighbor;
  };

  template <typename Entry, typename Value>
  static Value multiply_entry(const Entry& entry, const Value& value) {
    return entry * value;
  }

  template <typename Real>
  static std::complex<Real> multiply_entry(double entry, const std::complex<Real>& value) {
    return {entry * value.real(), entry * value.imag()};
  }

  /// Omits the check for infinities that `operator*` makes.
  static Complex multiply_entry(const Complex& entry, const Complex& value) {
    return {entry.real() * value.real() - entry.imag() * value.imag(),
            entry.real() * value.imag() + entry.imag() * value.real()};
  }

  std::size_t get_upper_entry(std::size_t edge) const { return pivots_.size() + edge; }
  std::size_t get_lower_entry(std::size_t edge) const {
    return get_upper_entry(edge) + edges_.size();
  }
  void order_pivots(std::size_t bus_count, const std::vector<LineParameters>& lines);

  std::vector<Pivot> pivots_;
  std::vector<Edge> edges_;
  std::vector<std::uint32_t> update_targets_;  ///< In the order of `factorize_matrix`.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> line_entries_;
};

}  // namespace zomara
