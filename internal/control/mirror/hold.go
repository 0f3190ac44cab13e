package mirror

import (
	"errors"

	"connectrpc.com/connect"
)

// GetHeldListing returns the number of the last listing if it awaits ReleaseListing, and otherwise 0.
// A listing may come from a store that has rolled back.
func (mirror *Mirror) GetHeldListing() uint64 {
	if number := mirror.listingCount.Load(); mirror.config.HoldsListings && number != mirror.releasedCount.Load() {
		return number
	}
	return 0
}

// ReleaseListing ends the hold, unless another listing has followed the one with that number.
func (mirror *Mirror) ReleaseListing(number uint64) { mirror.releasedCount.Store(number) }

func (mirror *Mirror) isHeld() bool { return mirror.GetHeldListing() != 0 }

func newHoldError() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("this control node has not yet compared its store with the gateways' history"))
}
