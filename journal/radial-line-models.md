# A marked radial line emptied every model

Independent model testers of the decision and of the clients marked a line that supplies one bus. The power flow refused two islands, so every
model lost its hypotheses, and a trip with no network reached 48.7 Hz. Models now keep the fewest open lines that connect the network.
Other states with no power flow still give empty models. Test: `KeepTheNetworkConnectedIfARadialLineIsMarked`.

Such a state is now trained again with every line in service. If that fails too, the previous models stay and `model_unsolved` is raised.
Tests: `ModelJob.IgnoresOpenLinesThatPreventAPowerFlow`, `Tables.KeepThePreviousModelsAndRaiseAnAlarmIfNoPowerFlowExists`.
The inertia fit now also omits marked lines, and not only those that telemetry shows open.
