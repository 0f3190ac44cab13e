# After a restore, a tenant gets the URL of another tenant of that name

**Found by** reading, when server names were designed. 19bcf43 stored no tenant ID, so such a tenant's ID and tag follow from its name. If 19bcf43 deleted one tenant and created another of that name, a backup from before that gives the first one the second one's URLs.

**Cause.** The two tenants' records are identical, so no restore can tell whether the backup's tenant has had a URL. It can only keep every such URL or change every one, and the wrong tenant is the worse outcome.

**Fix.** Such a backup is always one of 19bcf43 or earlier, and so has no term. A store's first term draws a salt for the tags of these tenants. A store whose first term 0.2.0 began has none, and keeps its URLs. The cost is that these tenants' URLs change after the restore of a backup from before the upgrade, which has no publication by name either.

A random ID at the restore was rejected, because usage and running clients depend on the ID.

**Test.** `directory.TestTenantsOf19bcf43WithOneNameGetDifferentServerNames`.
