package feed

import (
	"cmp"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// IsOlderDrain reports whether the operator certainly decided drain before other. Either may be nil.
// Store revisions cannot tell, because a store that has rolled back uses them again.
func IsOlderDrain(drain, other *ovgatev1.Drain) bool {
	// A decision without a time is not later than its deadline.
	latestTime := cmp.Or(drain.GetDecidedUnixUs(), time.UnixMilli(drain.GetDeadlineUnixMs()).UnixMicro())
	return latestTime != 0 && latestTime < other.GetDecidedUnixUs()
}
