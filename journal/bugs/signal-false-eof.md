# A signal to a job ended its truncated upload with EOF

**Found by** the independent test of the clients.

**Symptom.** After SIGHUP to `producer | ovgate connect`, the guest always read EOF. After SIGINT or SIGTERM it sometimes did.

**Cause.** `connect` outlived the producer and relayed the end of its pipe: for 1 s after SIGHUP, for OpenSSH's sake, and otherwise until the Go runtime's handler had run.

**Fix.** Only `--ssh-host` keeps the 1 s. On Linux the signals get their default action, so the kernel ends the process at once. `signal.Reset` does not do that, since it keeps the runtime's handler.

**Cost.** A `ProxyCommand` without `--ssh-host` may end its session with a reset after ssh has finished.

**Test.** `scenarios.TestSignalToAJobResetsItsUpload`.
