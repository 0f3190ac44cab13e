package store

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// Above the count of elections, a Raft term has one counter for each member. A start that leaves a
// member out increments its counter. So that member's log can never again be the newest, and every
// message of a later term tells the member so.
const (
	electionCountBits = 24
	omissionCountBits = 5
)

// errAssumedLost ends a Store. The next Open replaces the replica from another member.
var errAssumedLost = errors.New("other members have started without this one, which --assume-lost named")

// getOmissionShift returns the position of the named member's counter in a term.
func (config *Config) getOmissionShift(name string) int {
	return electionCountBits + omissionCountBits*slices.Index(config.memberNames(), name)
}

// fencedRaft stops a running member that others have assumed lost. It may have applied entries
// that they lack, and Raft would acknowledge their entries in place of those.
type fencedRaft struct {
	rafthttp.Raft
	// startTerm is the term of the replica on which etcd has started.
	startTerm     uint64
	omissionShift int
	onFence       func(error)
}

func (r fencedRaft) Process(ctx context.Context, message *raftpb.Message) error {
	if term := message.GetTerm(); term > r.startTerm && (term^r.startTerm)>>r.omissionShift%(1<<omissionCountBits) != 0 {
		r.onFence(errAssumedLost)
		return errAssumedLost
	}
	return r.Raft.Process(ctx, message)
}
