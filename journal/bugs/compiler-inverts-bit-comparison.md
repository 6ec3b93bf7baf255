# g++ 12 inverted a comparison of two bits

- **Found by** CI, when the AddressSanitizer build changed from `-Og` to `-O1`. Two tests of the frame builder and three studies failed there, and passed in the release build.
- **How it showed:** a substation that was heard again had a reread for each breaker that had *not* moved.
- **Cause:** g++ 12 compiles `((a >> i & 1) != 0) != ((b >> i & 1) != 0)` to its opposite in that loop. A program of six lines, with no undefined behaviour, prints `0 1` at `-O1`, and `1 0` at `-O0` and `-O3`.
  I first suspected `-fipa-modref`, which was wrong.
- **Fix:** the frame builder takes the exclusive or of the two masks. No other code compares two results of `has_breaker`.
- **Tests:** `SilentSubstationTest`, in the `asan` preset.
