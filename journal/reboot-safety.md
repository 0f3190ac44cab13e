# Deciding that a host may reboot

## Problem

An agent knew which gateways had not acknowledged a departure, but only on its own socket and only in memory. After a restart it reported `reboot_safe` while a gateway still routed the VM to it.

## Options

The first three were only reasoned about.

| Option | Fault |
| --- | --- |
| Save the forwarding entries | An old or empty disk gives the same wrong answer |
| The directory alone | It says nothing about a gateway whose feed is behind, or about a VM that is arriving |
| Wait a fixed time after each start | A gateway that is cut off stays behind for any time |
| Ask each live gateway for its routes to the host, besides the agent and the directory | Chosen |

A gateway's table is the state that matters, so no record of it can be out of date. The check scans that table once for each poll. The agent is asked over the mesh, since hosts have no TCP listener. An agent or a live gateway that does not answer blocks the reboot, and is named.

`TestPatchWave` withholds a move from one gateway, kills and restarts the old host's agent, and requires that the command still names that gateway.
