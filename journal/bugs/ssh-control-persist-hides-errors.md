# With `ControlPersist`, ssh printed none of ovgate's errors

**Found by** the independent test of the clients.

**Symptom.** An unknown token, a misspelled VM and a closed port all gave only "Connection closed by UNKNOWN port 65535".

**Cause.** OpenSSH gives its proxy /dev/null as stderr then, so that a master does not hold the stream. It also closes every other inherited descriptor.

**Fix.** If its stderr is /dev/null, the proxy of an OpenSSH client answers a refused session with an SSH disconnect message, which ssh prints. No byte of a guest has been written then. On Linux, it opens the client's stderr through /proc for each later message, while that client runs.

**Rejected.** /dev/tty misses programs such as Ansible and editors. /proc alone fails for a socket and on macOS, and in a file ssh overwrites the line from its own offset. A FIFO needs a process that copies it.

**What remains.** The messages of an open session are lost on macOS, if stderr is a socket, and after the first command has exited.

**Test.** `commands.TestSSHWithControlPersistPrintsTheErrorsOfItsSession`.
