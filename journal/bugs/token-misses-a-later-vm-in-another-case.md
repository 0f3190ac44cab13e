# A token with `--vm Build-1` does not reach the later VM `build-1`

**Found by** the independent test of tenants and access. **Cause.** A token's VMs were compared exactly, and got a VM's spelling only if it existed at the token's creation.

**Fix.** A new token ignores case, unless one of its names has two spellings in the tenant, which only fc94469 accepted. Ignoring case for all tokens would give one of those the other VM too. Earlier tokens are unchanged, since their records do not tell what existed then.

**Test.** `directory.TestTokenReachesALaterVMInAnyCase`.
