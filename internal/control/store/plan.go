package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// replicaState says what a member holds.
type replicaState string

const (
	stateEmpty   replicaState = "empty"   // no replica
	stateDamaged replicaState = "damaged" // a replica that cannot be read, or may have been lost
	stateHasLog  replicaState = "has-log" // a replica; etcd is stopped or is not the leader
	stateLeading replicaState = "leading" // etcd runs and considers itself the leader
)

// logPosition identifies the last entry of a Raft log.
type logPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// compare orders logs by Raft's "more up-to-date" relation.
func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// memberStatus is a member's answer to a status request.
type memberStatus struct {
	Name        string       `json:"name"`
	MemberNames []string     `json:"member_names"`
	State       replicaState `json:"state"`
	// ClusterID is 0 in stateEmpty and stateDamaged.
	ClusterID uint64 `json:"cluster_id"`
	// CurrentTerm and LastEntry are set in stateHasLog only.
	CurrentTerm uint64      `json:"current_term"`
	LastEntry   logPosition `json:"last_entry"`
	// AppliedIndex is that of the database, in stateHasLog while etcd is stopped.
	AppliedIndex uint64 `json:"applied_index,omitempty"`
	// Objection is the result of Config.CheckCreation on a member without a replica. Its State is
	// then stateDamaged, which also stops the members that do not know this field.
	Objection string `json:"objection,omitempty"`
	// IsUnreadable is set in stateDamaged if a system call has failed, so that the files may be intact.
	IsUnreadable bool `json:"is_unreadable,omitempty"`
}

type startAction int

const (
	actionWait startAction = iota
	// actionCopyLeader copies the leader's replica after a barrier write.
	actionCopyLeader
	// actionCopyNewest copies the newest replica, which may be the local one.
	actionCopyNewest
	// actionCreate creates a new, empty cluster.
	actionCreate
)

// startPlan is the decision of a starting member.
type startPlan struct {
	action startAction
	// waitReason explains actionWait to the operator.
	waitReason string
	// source is the member to copy from.
	source memberStatus
	// minimumTerm is the highest term in which this member can have voted.
	minimumTerm uint64
	// omittedNames are the members that the override left out of the comparison.
	omittedNames []string
}

func planWait(reason string) startPlan { return startPlan{action: actionWait, waitReason: reason} }

// planStart decides how the member config.Name starts. statuses maps names to
// the local status and to the answers to requests sent since this process
// started; a member that did not answer has no entry.
//
// Raft requires that a voter retains the entries it acknowledged and the votes
// it cast. Both copy actions restore that invariant from the other members;
// journal/store-restart.md has the argument.
func planStart(config Config, statuses map[string]memberStatus) startPlan {
	var withData []memberStatus
	var damagedNames, unreadableNames []string
	var objection string
	isComplete := !slices.ContainsFunc(config.memberNames(), func(name string) bool {
		return statuses[name].State == "" && !slices.Contains(config.AssumeLost, name)
	})
	var highestIndex uint64
	for _, status := range statuses {
		highestIndex = max(highestIndex, status.LastEntry.Index)
	}
	for _, name := range slices.Sorted(maps.Keys(statuses)) {
		switch status := statuses[name]; status.State {
		case stateLeading:
			if local := statuses[config.Name]; local.ClusterID != 0 && local.ClusterID != status.ClusterID {
				return planWait(describeClusterMismatch(local, status))
			}
			return startPlan{action: actionCopyLeader, source: status}
		case stateHasLog:
			// A copy of a busy leader's database is ahead of its own log, but not of every log. etcd
			// would skip new entries up to the applied index.
			if status.AppliedIndex > highestIndex && isComplete {
				damagedNames = append(damagedNames, name)
			} else {
				withData = append(withData, status)
			}
		case stateDamaged:
			if status.IsUnreadable {
				unreadableNames = append(unreadableNames, name)
			}
			if status.Objection == "" {
				damagedNames = append(damagedNames, name)
			} else if objection == "" || name == config.Name {
				objection = fmt.Sprintf("every data directory is empty, and %s creates no store: %s", name, status.Objection)
			}
		}
	}

	var missingNames, omittedNames []string
	for _, name := range config.memberNames() {
		if _, answered := statuses[name]; answered {
			continue
		}
		// The override never applies to an empty cluster: it would hide the only data.
		if len(withData) > 0 && slices.Contains(config.AssumeLost, name) {
			omittedNames = append(omittedNames, name)
		} else {
			missingNames = append(missingNames, name)
		}
	}
	switch {
	case len(missingNames) > 0 && len(withData) == 0:
		return planWait(fmt.Sprintf("waiting for %s: a new cluster is created only when every member reports an empty data directory",
			strings.Join(missingNames, ", ")))
	case len(missingNames) > 0:
		return planWait(fmt.Sprintf("waiting for %s: there is no leader, and a member that does not answer may hold the newest writes; start it, or use --assume-lost if it is permanently lost",
			strings.Join(missingNames, ", ")))
	case len(unreadableNames) > 0 && len(config.Members)-len(withData) > len(config.Members)/2:
		// The members without readable data are a quorum, so they alone may have confirmed a write.
		return planWait(fmt.Sprintf("the data directory of %s could not be read, and may hold the newest writes; repair the disk and restart that node, or move the directory away if it is lost",
			strings.Join(unreadableNames, ", ")))
	case len(withData) > 0:
		return planCopyNewest(config, withData, omittedNames)
	case len(damagedNames) > 0:
		return planWait(fmt.Sprintf("no member has readable data, and the data directory of %s is damaged; restore a backup",
			strings.Join(damagedNames, ", ")))
	case objection != "":
		return planWait(objection)
	}
	if creatorName := config.memberNames()[0]; creatorName != config.Name {
		return planWait(fmt.Sprintf("waiting for %s to create the cluster", creatorName))
	}
	return startPlan{action: actionCreate}
}

func planCopyNewest(config Config, withData []memberStatus, omittedNames []string) startPlan {
	plan := startPlan{action: actionCopyNewest, source: withData[0], omittedNames: omittedNames}
	for _, status := range withData {
		if status.ClusterID != withData[0].ClusterID {
			return planWait(describeClusterMismatch(withData[0], status))
		}
		if order := status.LastEntry.compare(plan.source.LastEntry); order > 0 || order == 0 && status.Name == config.Name {
			plan.source = status
		}
		plan.minimumTerm = max(plan.minimumTerm, status.CurrentTerm)
	}
	for _, name := range omittedNames {
		plan.minimumTerm += 1 << config.getOmissionShift(name)
	}
	return plan
}

func describeClusterMismatch(first, second memberStatus) string {
	return fmt.Sprintf("%s holds data of cluster %x but %s holds data of cluster %x; stop the member with the obsolete data and move its data directory away",
		first.Name, first.ClusterID, second.Name, second.ClusterID)
}
