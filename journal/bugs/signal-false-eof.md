# A signal to a job ended its truncated upload with EOF

**Found by** the independent test of the clients.

**Symptom.** After SIGHUP to `producer | ovgate connect`, the guest always read EOF. After SIGINT or SIGTERM it sometimes did.

**Cause.** `connect` outlived the producer and relayed the end of its pipe: for 1 s after SIGHUP, for OpenSSH's sake, and otherwise until the Go runtime's handler had run.

**Fix.** Only `--ssh-host` keeps the 1 s. On Linux the signals get their default action, so the kernel ends the process at once. `signal.Reset` does not do that, since it keeps the runtime's handler.

**Cost.** A `ProxyCommand` without `--ssh-host` may end its session with a reset after ssh has finished.

**Test.** `scenarios.TestSignalToAJobResetsItsUpload`.

**macOS and Windows** keep the runtime's handler, which ends the process while other threads continue. There `connect` relays the EOF of a pipe or a socket 100 ms late. For a measurement, the code of those systems was built for Linux, on three cores of a busy machine. The test above, with 15 signals in each run, failed in 7 of 8 runs without the delay, and in none of 8 with it. `relay.TestOnlyTheEOFOfStdinIsDelayed` checks the delay.

That narrows the race and does not end it, and each such upload takes 100 ms longer. No check can replace the delay: until the handler has run, nothing in the process shows the signal.
