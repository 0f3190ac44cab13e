# Two client tests failed on busy cores

**Found by** runs of the test suite, and repeated with six copies on three cores.

**`TestRealClientsThroughMigrations`** failed in 4 of 9 runs with "WaitDelay expired before I/O complete", although all 32 MiB had arrived. A `bytes.Buffer` of exactly that size doubles before it reads EOF, which is slow under the race detector. curl now writes to a file.

**`TestFallbackTicketServesItsTargetOnce`** failed in 2 of 38 runs. In both, a further session was open on the killed gateway, and stored a second ticket while the test read the first. That session now ends before the kill.

Neither cause is in the product, and the checks are unchanged.
