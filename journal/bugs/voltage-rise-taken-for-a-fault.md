# Cut-off relays took a rise of the voltage for a fault

**Found by** the developers, at 2,000 substations. Cut-off relays within the first 60% stayed closed in 5 of 10 losses with no unit, and in none of 74 trips.

**Cause.** Two were traced, `links` seeds 952000029 and 952000039. The lost source had absorbed Mvar, so buses near it rose to 1.06 to 1.08 pu, further than in any simulated loss.
The filter marks any unexplained step of over 1.2% as a fault, whatever its sign. The relays sized the loss to within 9%, with evidence of 10 to 16, and saw the shed.
But a loss with no unit in a fault may be generation that returns, so they took the shed for that return.

**Fix.** That doubt does not apply if no sample from 0.5 s before the onset until 160 ms after it is blocked or low, and the voltage has then risen by 1.2%.

**Not fixed.** If the rise is larger still, the filter explains nothing. Two relays of those runs had evidence of 0.1 and 2.7, where 6 is needed. In `cut-off-relay-in-overvoltage` a bus reaches 1.5 pu,
and the power balance measures a surplus there, because it takes the local rise of load for the whole grid's. The imbalance alone was 55 MW of 147, which would keep the promise for under half of the ranks.
The simulated losses need a wider range of Mvar.

**Cost.** Generation that stops in a distant fault, raises this bus's voltage and returns is now partly shed, as it already was at a bus that the fault does not reach.

**Tests.** `LossRules.TakesARiseOfASteadyVoltageForNoFault` and `LossRules.TakesARiseAfterASagForItsClearing`.
