# Reading records and cases from other tools

## Replay

`replay` took only its own three columns at exactly 50 samples a second. It refused NaN and Zomara's own
COMTRADE export, and printed `opened=false` for a 60 Hz loss.

- **Resampling.** Averaging the samples of each 20 ms was rejected on paper: at 120 a second a period holds
  two or three, so their mean time moves by several milliseconds, which is 8 mHz on a 2 Hz/s ramp.
  Holding the last value makes a ramp a staircase. Linear interpolation reproduces a 1 Hz/s ramp within
  0.6 mHz at ten rates from 10 to 240, with times rounded to 1 ms.
- **Invalid samples** take precedence over interpolation. Otherwise a zero between two samples of 50 Hz
  becomes a plausible 45 Hz, or vanishes at 240 a second.
- **Dates.** `01/02/2024` is ambiguous, but only differences matter. Reading the time of day and unwrapping
  it at midnight needs no option.
- **Point on wave.** A plain triangular window left 5.8 mHz of ripple at 1,000 samples a second and 59.4 Hz,
  because a cycle is not a whole number of samples. The least-squares form is within 3 mHz.

The point-on-wave conversion has met only synthetic waveforms. The six complete sample records of
python-comtrade parse, and are then refused as having no frequency channel or long enough voltage waveform.

## MATPOWER

- The plant has no taps or shunt reactors. Dropping RTS-24's 100 Mvar reactor would leave a cable's
  246 Mvar uncompensated, so a reactor reduces its lines' charging.
- The 39-bus case has its step-up transformers as branches. Adding the default 0.15 pu would count them
  twice.
- `case57`'s `PG` sums to 929 MW for 1,251 MW of load. Loads scale to generation, so the import balances it.
- Distribution cases such as `case33bw` convert ohms and kW in statements after their matrices. Reading
  only the matrices would be wrong by a factor of 1,000, so such a statement is refused.

Of 18 cases from MATPOWER, of 5 to 500 buses, 16 import and balance at 98.1% to 103.5% of their load.
`case33bw` is refused, and `case145` needs a feeder above 1,000 MW. Seven imports (RTS-24 with and
without inverters, ACTIVSg200 with 50% inverters, and the 30, 39, 57 and 118-bus cases) ran 200 seeds of
the plant's parameters each. All 1,400 started and damped a small disturbance, and held the nadir
after a unit trip with an exact shed at 250 ms.

The cases are not committed: MATPOWER's licence excludes them, and neither Debian nor conda-forge
packages MATPOWER.
