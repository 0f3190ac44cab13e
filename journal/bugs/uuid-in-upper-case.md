# A domain whose UUID was imported in upper case was not attached

**Found by** an independent test of operator tasks.

**Symptom.** The VM was listed as running, and the agent said that no VM had its provider ID.

**Cause.** The directory compared provider IDs as strings, and libvirt prints a UUID in lower case with dashes.

**Fix.** A second index holds the other spellings of UUIDs, so existing records match without a change. An import refuses a second spelling of a known UUID.

**Cost.** One parse for each VM record that is loaded.

**Test.** `TestDomainMatchesEverySpellingOfItsUUID` in `internal/control/directory`.
