# A device login fails if the provider enforces PKCE

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** A mock that follows Keycloak's source answered `login --device` with `invalid_request`, while the browser login worked.

**Cause.** The device flow sent no challenge and no verifier.

**Fix.** After a refusal the client repeats the device request with PKCE. It does not always send it: RFC 8628 has no PKCE, and a provider that ignores the challenge may refuse the verifier.

**Test.** `TestDeviceFlowUsesPKCEOnlyIfRequired`.
