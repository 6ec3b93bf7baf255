# Arguments and addresses were misread

An independent model tester of the commands and input files found it with the released programs.

- CLI11 reads an empty number as 0, and `010` as 8. Every numeric option now refuses the first and reads the second as 10.
- `getaddrinfo` reads `021` as 17. An address that only `inet_aton` accepts is refused.
- Every comma separated names. An argument with one is now compared with the grid's names first, which costs a request.
- Control characters were tested by byte, so U+009B reached terminals. Input and output now share one test.

Tests: the last three of `OperatorCommands`, and `DeploymentTest.ErrorsNameFileLineAndCause`.
