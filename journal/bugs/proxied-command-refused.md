# A follower refused a command that had passed a proxy

An independent model tester of the API saw it once. A follower marks a command that it forwards with `Via`, and took any
`Via` for that mark, so behind a proxy it answered 503. It now looks for a coordinator's name in the header.
Test: `CommandForwarding.ForwardsARequestThatPassedAProxy`.
