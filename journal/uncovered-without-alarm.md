# An uncovered unit raised no alarm

Independent model testers saw coverage predict 48.56 Hz with no `largest_unit_uncovered`. The alarm compared only armed MW. It now also
uses the predicted nadir. Test: `CoverageAlarm.IsRaisedIfTheShedWouldComeTooLate`.
