# A second attachment on one API connection got the first VM's device

**Found by** the independent test of hosts.

**Symptom.** Two `Attach` calls on one kept-alive connection, each with its own descriptor, both succeeded. A session to the second VM sent its packets to the first, of another tenant. `Resume` and `Abort` had the same fault.

**Cause.** The connection kept its first descriptor, silently closed later ones, and gave the first to every call.

**Fix.** The descriptor belongs to the VM of the first call that uses it. A call for another VM is refused, and so is every call that needs a descriptor once the peer has sent a second one, or the kernel has dropped one.

Disabling keep-alives was not chosen. It leaves concurrent HTTP/2 calls ambiguous, and breaks a hypervisor that repeats a call for the same VM on its connection.

**Cost.** A handoff is decoded once more, for its VM ID.

**Test.** `TestDescriptorServesOnlyOneVM` in `internal/host`.
