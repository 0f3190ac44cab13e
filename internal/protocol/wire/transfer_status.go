package wire

import (
	"cmp"
	"fmt"
	"strings"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// The values of TransferStatus.blocker.
const (
	BlockerNoSuccessor   = "no_successor"
	BlockerUnreadyClient = "unready_client"
	BlockerOldHost       = "old_host"
	BlockerOldControl    = "old_control_node"
)

var blockerDescriptions = map[string]string{
	BlockerNoSuccessor:   "no other gateway can adopt them",
	BlockerUnreadyClient: "their clients cannot connect to the other gateways",
	BlockerOldHost:       "no session moves until every host is upgraded",
	BlockerOldControl:    "no session moves until every control node is upgraded",
}

// DescribeTransferObstacles tells an operator why sessions stay on a gateway. It returns "" if all can move.
// status is nil for a gateway that predates transfers.
func DescribeTransferObstacles(status *ovgatev1.TransferStatus) string {
	if status == nil {
		return "its version transfers no session"
	}
	var obstacles []string
	if status.Blocker != "" {
		obstacles = append(obstacles, cmp.Or(blockerDescriptions[status.Blocker], status.Blocker))
	}
	if status.PublishedCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("sessions of published services, which cannot move: %d", status.PublishedCount))
	}
	if status.OldClientCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("sessions of old clients, which cannot move: %d", status.OldClientCount))
	}
	return strings.Join(obstacles, "; ")
}
