# A stray quote dropped six feeders

An independent model tester of the commands and input files found it with the released programs.

libcsv's lenient mode continued the quotation of `"Old" mill road` to the next quote, six rows later. Strict mode for the
whole file would refuse `6" main`, so only a row of several lines must be strict. Test: `CsvTable.StrayQuoteDoesNotJoinRows`.
