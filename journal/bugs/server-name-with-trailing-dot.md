# Chromium cannot load a published name with a trailing dot

**Found by** the independent test that followed other projects' bug reports.

**Symptom.** `https://NAME./` ended with `ERR_CONNECTION_RESET`, although the guest served that URL through a forward.

**Cause.** Chromium keeps the dot in the TLS server name, against RFC 6066, and the gateway looked the name up as it was.

**Fix.** The lookup ignores one trailing dot. With `passthrough`, the guest gets the ClientHello unchanged.

**What remains.** With `terminate`, `crypto/tls` refuses such a ClientHello while it parses it. The gateway cannot remove the dot, because the handshake's transcript covers it.

**Test.** `TestServerNames`, "a name with a trailing dot is passed through".
