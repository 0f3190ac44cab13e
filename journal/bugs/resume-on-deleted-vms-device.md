# Resume refused the device of a deleted VM

**Found by** the independent test of the operator's tools.

**Symptom.** After `ovgate vm delete`, another VM's `Resume` on that device failed, with its guest already paused.

**Cause.** Nothing tells a host of that deletion, and only `Attach` looked it up.

**Fix.** All calls that connect a VM share that lookup.

**Cost.** A `Resume` or `Abort` on another VM's device waits up to 1 s for the answers.

**Test.** `TestResumeUsesTheDeviceOfADeletedVM` in `internal/host`.
