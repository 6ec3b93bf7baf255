# A meter's error, or its return in a ramp, passed for a loss

- **Found by** two independent testers, on real processes.
- **Symptoms:**
  - G01's meter began to read 6% high. A trip of 24 MW 6 s later shed 34 MW.
  - A restarted unit's meter was silent for 2 to 6 s of its ramp. 10 to 32 MW then opened with no loss, in 4 of 4 studies.
  - A battery's meter read half, 11 s after a trip. 12 MW opened at 50 Hz.
- **Causes:**
  - A jump under 4% of the rating passed the meter's check, more so because the model follows the meter. It left a step at the unit's bus.
    A commanded unit's meter was not checked at all.
  - The model lags a ramp by about 3.5 s. The change back to the meter made that lag a step.
  - The battery's tracker believed its meter, and the lost relief was replaced at once.
- **Fixes:**
  - A step of the size by which one meter has left its model is that meter's error, and the meter is rejected. A real change of output leaves no step,
    and a real step moves the model too. This scales with the balance's own sensitivity, so it needs no threshold in MW.
  - When a meter is believed again, the model's lag is spread over the samples that had no meter.
  - The tracker ignores a reading that such a step puts in doubt. After the incident, failed relief is replaced only once frequency is low.
- **Not chosen:** A lower threshold for a jump. It is six standard deviations of the noise, and 4% of a large unit exceeds the resolution anyway.
- **Result:** All four ramps open nothing. 10 of 10 gains of 1.04 to 1.1 before a trip held, as did 8 of 8 gains of 0 to 2 at a battery, and 8 of 8 gains
  that began up to 0.12 s before the unit's own trip.
- **Cost:** A battery that really fails after an incident is replaced once frequency is 0.06 Hz low, and not at once.
- **Tests:** The scenarios `meter-gain-error-before-trip` and `meter-silent-in-restart-ramp`, and `MeterFault.ABatterysMeterOpensNoFeeder`.
