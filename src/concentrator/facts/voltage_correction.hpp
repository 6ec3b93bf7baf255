#pragma once

namespace zomara {

/// Removes one relay's ratio error, by which its bus's median would jump as relays come and go.
class VoltageCorrection {
 public:
  /// `bus_voltage_pu` is the newest median of the corrected readings, or NaN.
  float correct_reading(float voltage_pu, float bus_voltage_pu);

 private:
  float gain_ = 1;
  int reading_count_ = 0;
};

}  // namespace zomara
