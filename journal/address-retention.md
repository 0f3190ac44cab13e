# Retaining the address of a transferred session

## The problem

A guest knows a session by its ingress address and port, so a transferred session keeps both. Its first gateway then exits, and 15 minutes later the janitor freed that address. The next gateway process would have opened connections on 4-tuples that are in use. A shell lasts for weeks, and moves many times.

The design had gateways report the foreign addresses that they use. Its review found two holes: a successor that is cut off from the control plane reports nothing, and a restored store lacks the lease.

## The rule

An address is in use while its own incarnation may relay, or a gateway's latest report lists it, or a gateway has been silent for 10 s and its last report is not at least 10 s later than the address's last use. The quarantine counts from the last use. A dead gateway's last report counts until the hosts have confirmed its verdict.

All of this was reasoned, and then checked with a simulated clock in `retention_test.go`.

| Option | Why not |
| --- | --- |
| Restart the quarantine while a report lists the address | The first hole. |
| Also restart every quarantine while any gateway is silent | One hiccup in 15 minutes anywhere in the fleet, and no address is ever released. |
| Start the quarantine at a consistent snapshot: every gateway has a fresh report without the address, built after the last death | Exact, since an unused address can never be used again. But a gateway in a crash loop is always either silent or just dead. That is the one case that consumes addresses: 4,096 in 68 minutes at one restart a second. |
| Release when every gateway's last report is a whole quarantine later than the last use | Survives the crash loop. But if the silent successor dies, the address is free at once, before its guests are reset. |
| A retirement verdict that names the successors | A gateway that crashes after a transfer signs nothing, so the rule for silence is needed anyway. |
| Foreign addresses in the mesh heartbeats | A second path for the same list, of up to 16 KiB. It fails in the same partitions as the reports, except for a cut from the control nodes alone, which silence covers. |

The 10 s exceed the 3 s until a crashed gateway's verdict, so a crash loop taints nothing. The remaining gap needs a session that passes, unreported, through two gateways in a row that each die within 10 s of their last report, and then reaches one that is cut off. The agent's refusal of a SYN on a held port remains for that.

## Nothing is stored

Every control node gets every report, and each janitor already counts from its own first observation. So each decides on its own evidence, and a restart only lengthens a quarantine. A stored list would have cost a write for each change, and a new kind of record for an address without a lease.

After a restore or an old disk, a reported address without a record is reserved in memory, and listed. If the successor is also cut off, the control plane cannot know. The successor then sees a new incarnation with an address that it uses, and sends it the existing `AddressConflict`. The new process takes another address, and the first is retained by the successor's silence. A process that has admitted a session by then ignores the message; it has at most half a second for that.

## Control nodes of 19bcf43

Their janitors release any stopped gateway's address. The only state that they leave alone is a verdict that is not confirmed, and they confirm it themselves. So gateways transfer only while every registered control node states `retains_foreign_addresses`. A rollback after transfers lets an old node release and lease the address; the conflict message covers that too.

## The range

Each process that has ever had a session which still runs costs one address. Weekly upgrades of 16 processes cost at most 832 a year, of 4,096. No limit on transfers was added: refusing them would end sessions, which rank above new gateways.

`ovgate_control_lost_gateways` counted crashed gateways until their release. With retention, its alert would have fired for weeks, so it now uses the verdict's time.
