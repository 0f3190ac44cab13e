# `CreateToken` with the JSON field `allow` returned a token without limits

**Found by** the independent test of access control.

**Symptom.** The request takes the rules in `vms`, although the flag and the token call them `allow`. The answer was 200, and the token reached every VM.

**Cause.** The JSON codec discarded unknown fields, as the default of Connect does.

**Fix.** `AdminService` and `LoginService` refuse an unknown JSON field, except in requests whose name starts with `Get`, `List`, `Check` or `Backup`. So a new request is strict by default. The first version missed `LoginService`, which had the default codec.

**Unchanged.** The binary encoding still skips unknown fields: it has no names to misspell, and newer clients depend on that during an upgrade. The host agent's local API stays lenient too. A hook may pass the answer of `Pause`, which has an extra field, as the request of `Resume`, and a refusal there would leave a running VM's sessions paused.

**Test.** `control.TestJSONRequestThatWritesHasNoUnknownField`.
