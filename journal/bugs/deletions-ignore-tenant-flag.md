# Two deletions ignored an operator's `--tenant`

**Found by** the independent test of the operator's tools. The previous release has it too.

**Symptom.** With `--tenant beta`, `token delete` and `vm report-lost` deleted another tenant's token and VM.

**Cause.** Their requests have no tenant. The other commands pass it, or look up their object within it.

**Fix.** The commands check a listing first, which works with older control nodes too. One foreign ID refuses the whole report, because an ignored ID would look like a VM that is already gone. The file's default tenant does not apply: no flag clears it, so such a file could no longer revoke an operator's token or report all VMs of a host.

**Test.** `controlplane.TestTenantFlagLimitsAnOperatorsDeletions`.
