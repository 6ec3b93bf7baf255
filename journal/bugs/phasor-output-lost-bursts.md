# The C37.118 output marked healthy relays as lost

An independent model tester of clients' records found it, with 460 relays on 4 cores and no fault: 34 of 198 stations were
NaN for 70% of the time. On 8 cores none was.

A relay on a busy host handles four samples at once, so two of its reports reach a concentrator together. The buffer that
bounds a report storm kept only the newer one, and the output needs both. It now also keeps up to three earlier reports
for each relay, which only the output reads. Test: `ReportBufferTest.KeepsABoundedNumberOfEarlierSamples`.
