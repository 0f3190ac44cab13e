# A client that loses its connection during an upgrade in place stalls for 2 s or more

**Found by** the fault tests: `TestUpgradesKeepPromises` failed whenever a reset or an address change of the clients fell into an upgrade. The known issues had the larger form, in which `reattach-timeout` ends first.

**Cause.** The shared client port leads to the new process, where the Attach frame waited for the session's transfer. The old process did not know that. It moved the session in random order, and first waited 2 s for the answer to a Prepare frame on the lost connection.

**Fix.** The new process names each such session on the channel between the two, at doubling intervals. The old one moves it at once, without a Ready frame, a retry delay or a part of the window, which all exist only for the client's handshake. The reattach timeout needs no change, since the move no longer waits behind other sessions.

The old process still opens sessions for 250 ms after it has listed them, so the new one asks for an unlisted session too, for up to 1 s. That gap was read, not run.

The new process does not have the session's key yet, so the request is not authenticated. Whoever knows a session's ID can thus advance a transfer that is due anyway.

**Cost.** One new message. An old process of 0.2.0 ignores it.

**Test.** `TestClientReattachesAtTheSharedPortBeforeItsSessionHasMoved` now limits the stall.
