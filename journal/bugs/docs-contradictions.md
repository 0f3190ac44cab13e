# The documentation contradicted itself

**Found by** the independent list of promises.

**How it showed.** 19 pairs of statements differed, such as the life of a ticket in a drain, what a restore undoes, and the key exchange of the benchmark.

**Cause.** Most pairs were two true statements, each without its condition. Two were wrong: the benchmark's client uses SecP256r1MLKEM768, and the Debian package lacked the changelog.

**Fix.** Each statement names its condition, and the package has the README and the changelog. The checkers' limits for a failed gateway's offers (3.5 s and 5 s) and for a cut's recovery (2 s) remain above the documented figures, since they include messages under way and load.

**Test.** `test/deployment` finds the changelog in the package. The text has no test.
