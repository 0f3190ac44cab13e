# `service backend remove` succeeded for a mistyped name

**Found by** the independent test of the clients.

**Symptom.** With `DB` for `db`, or with `web,db`, the command exited with 0, and the backend kept getting sessions.

**Cause.** `UpdateServiceBackends` ignores a name that is no backend, so that it can be repeated after `deadline_exceeded`.

**Fix.** The API is unchanged. The command still sends the request, and then fails with `not_found` for a name that was neither a backend nor a VM of the tenant.

**Cost.** One listing of the services, and one of the tenant's VMs if a name was no backend. The first version made a request for each such name, and the independent test of this fix exceeded the tenant's rate with 250. A repeated removal of a deleted VM fails, like other repeated deletions.

**Test.** `TestDirectoryCommands` and `TestRemovalOfManyNamesStaysWithinTheRequestRate` in `test/commands`.
