#include "concentrator/estimation/sag_removal.hpp"

#include <Eigen/QR>
#include <numbers>

namespace zomara {
namespace {

constexpr double rad_per_hz = 2 * std::numbers::pi * to_seconds(sample_period);

/// Over this many samples on each side of an edge, a cubic follows the fastest swing.
constexpr Eigen::Index side_count = 3;
constexpr Eigen::Index max_degree = 3;

/// A row for each frame: the angles by bus, and then the logarithms of the voltages.
Eigen::MatrixXd compute_log_phasors(std::span<const BusFrame> frames) {
  const auto bus_count = std::ssize(frames.front().voltages_pu);
  Eigen::MatrixXd phasors(frames.size(), 2 * bus_count);
  Eigen::RowVectorXd angles_rad = Eigen::RowVectorXd::Zero(bus_count);
  for (Eigen::Index row = 0; const BusFrame& frame : frames) {
    angles_rad +=
        rad_per_hz * Eigen::RowVectorXf::Map(frame.deviations_hz.data(), bus_count).cast<double>();
    phasors.row(row++) << angles_rad,
        Eigen::RowVectorXf::Map(frame.voltages_pu.data(), bus_count).cast<double>().array().log();
  }
  return phasors;
}

std::vector<BusFrame> replace_phasors(std::span<const BusFrame> frames,
                                      const Eigen::MatrixXd& phasors) {
  std::vector<BusFrame> result(frames.begin(), frames.end());
  const Eigen::Index bus_count = phasors.cols() / 2;
  for (Eigen::Index row = 1; row < phasors.rows(); ++row) {
    Eigen::RowVectorXf::Map(result[row].deviations_hz.data(), bus_count) =
        ((phasors.row(row) - phasors.row(row - 1)).head(bus_count) / rad_per_hz).cast<float>();
    Eigen::RowVectorXf::Map(result[row].voltages_pu.data(), bus_count) =
        phasors.row(row).tail(bus_count).array().exp().cast<float>();
  }
  return result;
}

/// The rows that hold no part of a jump, on each side of it.
struct Edge {
  Eigen::Index before = 0;
  Eigen::Index after = 0;
};

struct Sag {
  Edge onset;
  Edge clearing;

  bool contains(Eigen::Index row) const { return row >= onset.after && row <= clearing.before; }
  bool is_partial(Eigen::Index row) const {
    return row > onset.before && row < clearing.after && !contains(row);
  }
};

/// The clearing is the largest change near `clearing_row`, and the onset is the change that is most
/// nearly its opposite.
Sag find_edges(const Eigen::MatrixXd& phasors, Eigen::Index first_row, Eigen::Index clearing_row,
               int jump_count) {
  const Eigen::Index bus_count = phasors.cols() / 2;
  const auto get_change = [&](Eigen::Index row) -> Eigen::RowVectorXd {
    return phasors.row(row) - phasors.row(row - 1);
  };
  // The deviation of frequency turns every angle with each sample.
  const auto get_jump = [&](Eigen::Index row, Eigen::Index steady_row) -> Eigen::RowVectorXd {
    return get_change(row) -
           get_change(std::clamp<Eigen::Index>(steady_row, 1, phasors.rows() - 1));
  };
  const auto select_row = [](Eigen::Index first, Eigen::Index last, const auto& compute_score) {
    Eigen::Index best = first;
    for (Eigen::Index row = first + 1; row <= last; ++row) {
      best = compute_score(row) > compute_score(best) ? row : best;
    }
    return best;
  };
  const int half_count = jump_count / 2;
  const Eigen::Index clearing =
      select_row(clearing_row - 1, std::min(clearing_row + 1, phasors.rows() - 1 - half_count),
                 [&](Eigen::Index row) { return get_change(row).tail(bus_count).sum(); });
  const Eigen::RowVectorXd pattern = get_jump(clearing, clearing + half_count + 1);
  const Eigen::Index onset = select_row(first_row, clearing - 1, [&](Eigen::Index row) {
    return -get_jump(row, row - half_count - 1).dot(pattern);
  });
  return {{onset - half_count - 1, onset + half_count},
          {clearing - half_count - 1, clearing + half_count}};
}

/// Fits a polynomial and an offset of the rows in `sag` to the rows around `edge`. Returns the
/// offset.
Eigen::RowVectorXd fit_offset(const Eigen::MatrixXd& phasors, const Sag& sag, const Edge& edge) {
  std::vector<Eigen::Index> rows;
  for (Eigen::Index row = std::max<Eigen::Index>(0, edge.before - side_count + 1);
       row < std::min(phasors.rows(), edge.after + side_count); ++row) {
    if (!sag.is_partial(row)) {
      rows.push_back(row);
    }
  }
  const Eigen::Index degree = std::min(max_degree, std::ssize(rows) - 2);
  if (degree < 0) {
    return Eigen::RowVectorXd::Zero(phasors.cols());
  }
  Eigen::MatrixXd basis(rows.size(), degree + 2);
  for (Eigen::Index index = 0; index < basis.rows(); ++index) {
    basis(index, 0) = sag.contains(rows[index]) ? 1 : 0;
    for (Eigen::Index power = 0; power <= degree; ++power) {
      basis(index, power + 1) = std::pow(rows[index] - edge.after, power);
    }
  }
  return basis.householderQr().solve(phasors(rows, Eigen::all)).row(0);
}

void interpolate_rows(Eigen::MatrixXd& phasors, const Edge& edge) {
  for (Eigen::Index row = edge.before + 1; row < edge.after; ++row) {
    const double share =
        static_cast<double>(row - edge.before) / static_cast<double>(edge.after - edge.before);
    phasors.row(row) = (1 - share) * phasors.row(edge.before) + share * phasors.row(edge.after);
  }
}

}  // namespace

std::vector<std::vector<BusFrame>> remove_sag(std::span<const BusFrame> frames,
                                              SampleIndex first_index, SampleIndex clearing_index,
                                              int jump_count) {
  const Eigen::MatrixXd measured = compute_log_phasors(frames);
  const Eigen::Index first_row =
      std::max<Eigen::Index>(first_index - frames.front().index, jump_count / 2 + 1);
  const Eigen::Index clearing_row = clearing_index - frames.front().index;
  if (clearing_row <= first_row + 1 || clearing_row + jump_count / 2 > measured.rows()) {
    return {};
  }
  const Sag sag = find_edges(measured, first_row, clearing_row, jump_count);
  std::vector<std::vector<BusFrame>> results;
  for (const Edge& edge : {sag.onset, sag.clearing}) {
    Eigen::MatrixXd phasors = measured;
    if (sag.contains(sag.onset.after)) {
      phasors.middleRows(sag.onset.after, sag.clearing.before - sag.onset.after + 1).rowwise() -=
          fit_offset(measured, sag, edge);
      interpolate_rows(phasors, sag.onset);
      interpolate_rows(phasors, sag.clearing);
    } else {
      interpolate_rows(phasors, {sag.onset.before, sag.clearing.after});
    }
    results.push_back(replace_phasors(frames, phasors));
  }
  return results;
}

}  // namespace zomara
