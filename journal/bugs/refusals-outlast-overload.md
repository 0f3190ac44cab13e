# Refusals could outlast an overload without end

**Found by** a review of the tests; see [loop-overload.md](../loop-overload.md#limits).

**Symptom.** After an overload, a gateway refused the limited tenants for as long as its loops' delay stayed between 20 and 100 ms. A gateway that had never been overloaded admits at that delay.

**Cause.** The recovery waited for the overload's queue to drain, without a time limit.

**Fix.** After 15 s without an overload, the gateway admits at the recovery's current rate. The rate still grows only below 20 ms.

**Cost.** A gateway that really is at its capacity can be overloaded again, and then refuses for another 15 s. That was not measured under load.

**Still open.** Open sessions alone can overload a gateway. No rule prevents that: they can ask for more than any processor does, and none may be ended for it. So the excess can only wait, and the tenants take turns.

**Test.** `TestModerateDelayAfterAnOverloadRefusesOnlyForSomeTime`.
