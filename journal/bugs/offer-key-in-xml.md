# A host that has read a domain's XML can take its packets

**Found by** the review of the journal and of the tests' exemptions. It is open. The options in the table are reasoned, not tried.

**Cause.** The offer in the metadata has a grant to a key, and that key. Gateways and the directory accept any enrolled host that completes it.

**Why it stays.** While the source's agent is down, only the XML identifies the destination, and sessions must survive that migration.

| Option | Result |
| --- | --- |
| The source countersigns only during an outgoing migration | It hides the list of connections. The key still works without the source. |
| Gateways accept the key only while its signer is silent | A source that is heard but cannot countersign strands the VM: it has lost its files, has an older agent, or cannot reach the destination. So does a gateway that catches up after the signer has returned. |
| The owner takes the VM back while its guest runs | The thief's next location ends that right. |
| The offer is encrypted to a key of the fleet | Every host has that key. |

The previous offer's key now [expires](former-host-takes-domain.md).

**Failed attempt.** A [request for a grant](void-grant-strands-guest.md) proves only the run's ID, which every former host knows. A destination with an old file knows nothing more from the XML, so the proof would have to come from the migration. libvirt gives both ends the statistics of the completed job, and an experiment with libvirtd 9.0 compared their `data_processed`:

| Migration | Source | Destination |
| --- | --- | --- |
| `--live --persistent` | 93,535,237 | 93,535,237 |
| With `--undefinesource` | The domain is gone | 93,633,763 |
| `--postcopy`, 3 s after the switch | None | None |

So a restarted source has nothing to compare, and a post-copy guest would stall until its copy ends. The two values also differ by only 0.1%, so they are no secret.
