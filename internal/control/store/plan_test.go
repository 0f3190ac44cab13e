package store

import (
	"strings"
	"testing"
)

func TestPlanStart(t *testing.T) {
	hasLog := func(currentTerm, lastTerm, lastIndex uint64) memberStatus {
		return memberStatus{State: stateHasLog, ClusterID: 7, CurrentTerm: currentTerm, LastEntry: logPosition{Term: lastTerm, Index: lastIndex}}
	}
	empty, damaged := memberStatus{State: stateEmpty}, memberStatus{State: stateDamaged}
	unreadable := memberStatus{State: stateDamaged, IsUnreadable: true}
	leading := memberStatus{State: stateLeading, ClusterID: 7}
	otherCluster := memberStatus{State: stateHasLog, ClusterID: 8}
	type statuses = map[string]memberStatus

	for _, test := range []struct {
		name           string
		localName      string
		assumeLost     []string
		statuses       statuses
		expectedAction startAction
		expectedSource string
		expectedTerm   uint64
		expectedReason string
	}{
		{name: "a leader suffices", localName: "a", statuses: statuses{"a": empty, "c": leading},
			expectedAction: actionCopyLeader, expectedSource: "c"},
		{name: "a leader outranks a longer local log", localName: "a", statuses: statuses{"a": hasLog(2, 2, 900), "b": leading},
			expectedAction: actionCopyLeader, expectedSource: "b"},
		{name: "leader of another cluster", localName: "a", statuses: statuses{"a": otherCluster, "b": leading},
			expectedReason: "a holds data of cluster 8 but b holds data of cluster 7"},
		{name: "a majority without a leader waits", localName: "a", statuses: statuses{"a": hasLog(2, 2, 9), "b": hasLog(2, 2, 9)},
			expectedReason: "waiting for c: there is no leader"},
		{name: "term outranks index", localName: "a", statuses: statuses{"a": hasLog(2, 2, 90), "b": hasLog(3, 3, 9), "c": hasLog(6, 3, 8)},
			expectedAction: actionCopyNewest, expectedSource: "b", expectedTerm: 6},
		{name: "a tie needs no transfer", localName: "b", statuses: statuses{"a": hasLog(2, 2, 9), "b": hasLog(2, 2, 9), "c": hasLog(2, 2, 9)},
			expectedAction: actionCopyNewest, expectedSource: "b", expectedTerm: 2},
		{name: "one surviving disk", localName: "a", statuses: statuses{"a": empty, "b": damaged, "c": hasLog(2, 2, 9)},
			expectedAction: actionCopyNewest, expectedSource: "c", expectedTerm: 2},
		{name: "one unreadable disk", localName: "a", statuses: statuses{"a": unreadable, "b": hasLog(2, 2, 8), "c": hasLog(2, 2, 9)},
			expectedAction: actionCopyNewest, expectedSource: "c", expectedTerm: 2},
		{name: "two unreadable disks", localName: "c", statuses: statuses{"a": unreadable, "b": unreadable, "c": hasLog(2, 2, 9)},
			expectedReason: "data directory of a, b could not be read"},
		{name: "an unreadable and a lost disk", localName: "a", statuses: statuses{"a": empty, "b": unreadable, "c": hasLog(2, 2, 9)},
			expectedReason: "data directory of b could not be read"},
		{name: "logs of two clusters", localName: "a", statuses: statuses{"a": empty, "b": otherCluster, "c": hasLog(2, 2, 9)},
			expectedReason: "b holds data of cluster 8 but c holds data of cluster 7"},
		{name: "first member creates", localName: "a", statuses: statuses{"a": empty, "b": empty, "c": empty},
			expectedAction: actionCreate},
		{name: "other members do not create", localName: "b", statuses: statuses{"a": empty, "b": empty, "c": empty},
			expectedReason: "waiting for a to create"},
		{name: "damage is not a first start", localName: "a", statuses: statuses{"a": empty, "b": empty, "c": damaged},
			expectedReason: "data directory of c is damaged"},
		{name: "override", localName: "a", assumeLost: []string{"c"}, statuses: statuses{"a": hasLog(2, 2, 8), "b": hasLog(2, 2, 9)},
			expectedAction: actionCopyNewest, expectedSource: "b", expectedTerm: 2 + 1<<34},
		{name: "override of a member that answers", localName: "a", assumeLost: []string{"c"}, statuses: statuses{"a": empty, "b": hasLog(2, 2, 8), "c": hasLog(2, 2, 9)},
			expectedAction: actionCopyNewest, expectedSource: "c", expectedTerm: 2},
		{name: "override of a different member", localName: "a", assumeLost: []string{"c"}, statuses: statuses{"a": hasLog(2, 2, 8)},
			expectedReason: "waiting for b: there is no leader"},
		{name: "override never creates", localName: "a", assumeLost: []string{"c"}, statuses: statuses{"a": empty, "b": empty},
			expectedReason: "waiting for c: a new cluster"},
	} {
		t.Run(test.name, func(t *testing.T) {
			for name, status := range test.statuses {
				status.Name = name
				test.statuses[name] = status
			}
			config := Config{Name: test.localName, Members: []Member{{Name: "c"}, {Name: "a"}, {Name: "b"}}, AssumeLost: test.assumeLost}
			plan := planStart(config, test.statuses)
			if plan.action != test.expectedAction || plan.source.Name != test.expectedSource ||
				plan.minimumTerm != test.expectedTerm || !strings.Contains(plan.waitReason, test.expectedReason) {
				t.Errorf("plan is %+v, expected action %d, source %q, term %d and reason %q",
					plan, test.expectedAction, test.expectedSource, test.expectedTerm, test.expectedReason)
			}
		})
	}
}
