# A gateway without its public link, address or routes stayed in the DNS answers

**Found by** the independent tests of access and of users' reports.

**How it showed.** Clients timed out at an address that the brokers kept offering: with the public link down, after the gateway had run out of descriptors, and after a plain restart on an interface that had routes but no address of its own.

**Cause.** A failed renewal was only logged, and nothing read the carrier. Each renewal opened new sockets. Linux deletes an interface's routes with its last address, which was the gateway's.

**Fix.** After 1 s of failed renewals or without a carrier, the gateway closes its listeners, and claims the address again when it can. It keeps its netlink and packet sockets. On an interface without a permanent address it leaves 127.111.118.1, which keeps the routes and is never used on the link. Removing its own address later would not have covered a kill.

**Cost.** That loopback address stays after the gateway has gone. A route that names the public address as its `src` is still deleted with it. The gateway does not check routes that someone else has deleted.

**Tests.** `published.TestGatewayWithoutItsLinkLeavesDNS`, `TestExitKeepsThePublicRoutes` and `TestAddressOutlastsTheDescriptorLimit`.
