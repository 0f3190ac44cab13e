# A signing key is dropped for its unused certificate

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** `tenant update` failed with `0 usable signing keys` for a mock whose `x5c` certificate had a negative serial number, as reported for Asgardeo.

**Cause.** go-jose parses `x5c` with crypto/x509, which refuses such a number.

**Fix.** The members `x5c`, `x5t`, `x5t#S256` and `x5u` are removed before parsing. Trust in a key comes from the provider's URL, and never came from them.

**Test.** `TestKeyWithANegativeSerialNumberIsUsable`.
