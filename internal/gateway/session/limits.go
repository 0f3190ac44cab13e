package session

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// Limits are shared by all sessions of an incarnation. The methods are safe for concurrent use.
type Limits struct {
	// GuestWindow is the initial size of the window for a guest, at most and by default tcp.InitialWindow.
	GuestWindow int
	// GrowthBudget bounds the bytes that all sessions together may buffer beyond their initial windows.
	GrowthBudget int64
	// ClientTimeout is the time for which a session waits for an unreachable client.
	ClientTimeout time.Duration
	// IdleClientTimeout replaces ClientTimeout for a session that is idle or can reattach, unless IsDraining reports true.
	IdleClientTimeout time.Duration
	IsDraining        func() bool
	// ReattachTimeout is the time for which a session waits after a RST or FIN has ended its client's connection.
	ReattachTimeout time.Duration
	// HostTimeout bounds the wait of a published client that alternates between backends on silent hosts.
	HostTimeout time.Duration
	// CountFreeSessions returns the number of further sessions that the incarnation can admit.
	CountFreeSessions func() int

	// reserved is the sum of all accounts, and windowReserved that of their windowReserved.
	reserved, windowReserved atomic.Int64
	mutex                    sync.Mutex
	accounts                 map[string]accountEntry
	// sweepCount is the length of accounts at which GetAccount removes the unused ones.
	sweepCount int
}

// Account holds one tenant's reservations from the growth budget. A tenant may reserve as much as
// then remains free, so the first gets half of the budget at most, and none can exhaust it.
type Account struct {
	limits   *Limits
	reserved atomic.Int64
	// windowReserved is the part of reserved that backs the receive windows of published clients.
	windowReserved atomic.Int64
	// overdueCount is the number of the tenant's published sessions that connect beyond ConnectTimeout.
	overdueCount atomic.Int64
}

// accountEntry keeps an Account until the next sweep, and then only while a session refers to it.
type accountEntry struct {
	recent  *Account
	pointer weak.Pointer[Account]
}

// minSweepCount is the number of tenant names that are added between two sweeps.
const minSweepCount = 1024

// GetAccount returns the same Account for every call with one tenant, as long as a session refers to it.
func (limits *Limits) GetAccount(tenant string) *Account {
	limits.mutex.Lock()
	defer limits.mutex.Unlock()
	if account := limits.accounts[tenant].pointer.Value(); account != nil {
		return account
	}
	if len(limits.accounts) >= limits.sweepCount {
		remaining := map[string]accountEntry{}
		for name, entry := range limits.accounts {
			if entry.pointer.Value() != nil {
				remaining[name] = accountEntry{pointer: entry.pointer}
			}
		}
		limits.accounts, limits.sweepCount = remaining, len(remaining)+minSweepCount
	}
	account := &Account{limits: limits}
	limits.accounts[tenant] = accountEntry{account, weak.Make(account)}
	return account
}

// GetGuestWindow returns the size of a new session's window for its guest.
func (limits *Limits) GetGuestWindow() int { return cmp.Or(limits.GuestWindow, tcp.InitialWindow) }

// isUnderPressure reports whether sessions must return the window growth that they do not use.
func (limits *Limits) isUnderPressure() bool { return limits.reserved.Load() > limits.GrowthBudget/8 }

// getAvailable returns the number of bytes that the tenant may add to its reservations.
func (account *Account) getAvailable() int {
	free := account.limits.GrowthBudget - account.limits.reserved.Load()
	return int(max(0, free-account.reserved.Load()) / 2)
}

// addReservation returns bytes to the budget if size is negative.
func (account *Account) addReservation(size int) {
	if size != 0 {
		account.reserved.Add(int64(size))
		account.limits.reserved.Add(int64(size))
	}
}
