package wire

import (
	"math"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// These limits keep each message within the MTU of control messages.
const (
	// MaxProgressClaimCount replaces MaxSessionClaimCount in a message whose claims have their progress.
	MaxProgressClaimCount = 9
	MaxFailoverDataSize   = 640
	// MaxFailoverAnswerCount bounds the burst that one query causes.
	MaxFailoverAnswerCount = 64
)

// EncodeProgress returns nil for nil.
func EncodeProgress(progress *model.Progress) *ovgatev1.ConnectionProgress {
	if progress == nil {
		return nil
	}
	return &ovgatev1.ConnectionProgress{
		Received: progress.Received, Unacknowledged: progress.Unacknowledged, Sent: progress.Sent,
		Timestamp: progress.Timestamp, GuestTimestamp: progress.GuestTimestamp, GuestWindow: uint32(progress.GuestWindow),
	}
}

// DecodeProgress is the inverse of EncodeProgress.
func DecodeProgress(message *ovgatev1.ConnectionProgress) *model.Progress {
	if message == nil {
		return nil
	}
	return &model.Progress{
		Received: message.Received, Unacknowledged: message.Unacknowledged, Sent: message.Sent,
		Timestamp: message.Timestamp, GuestTimestamp: message.GuestTimestamp, GuestWindow: uint16(min(message.GuestWindow, math.MaxUint16)),
	}
}

// EncodeFailoverQuery returns a message without an ID, a location and an answer count. commit may be nil.
func EncodeFailoverQuery(query model.FailoverQuery, commit *model.FailoverCommit) *ovgatev1.FailoverQuery {
	message := &ovgatev1.FailoverQuery{
		Connection: EncodeConnectionKey(query.Connection), SessionId: uint64(query.Session), LostHolder: uint64(query.LostHolder), Position: query.Position,
		SkipsBytes: query.SkipsBytes,
	}
	if commit != nil {
		message.Commit = &ovgatev1.FailoverCommit{PreviousTerm: uint32(commit.PreviousTerm), Term: uint32(commit.Term), Progress: EncodeProgress(&commit.Progress)}
	}
	return message
}

// DecodeFailoverQuery is the inverse of EncodeFailoverQuery.
func DecodeFailoverQuery(message *ovgatev1.FailoverQuery) (query model.FailoverQuery, commit *model.FailoverCommit) {
	query = model.FailoverQuery{
		Connection: DecodeConnectionKey(message.GetConnection()), Session: model.SessionID(message.GetSessionId()),
		LostHolder: model.IncarnationID(message.GetLostHolder()), Position: message.GetPosition(), SkipsBytes: message.GetSkipsBytes(),
	}
	if progress := DecodeProgress(message.GetCommit().GetProgress()); progress != nil {
		commit = &model.FailoverCommit{PreviousTerm: model.Term(message.Commit.PreviousTerm), Term: model.Term(message.Commit.Term), Progress: *progress}
	}
	return query, commit
}

// EncodeFailoverResult returns an answer without an ID and data.
func EncodeFailoverResult(result model.FailoverResult) *ovgatev1.FailoverAnswer {
	return &ovgatev1.FailoverAnswer{
		Outcome: ovgatev1.FailoverOutcome(result.Outcome), Holder: uint64(result.Holder), Term: uint32(result.Term),
		Progress: EncodeProgress(&result.Progress), Size: uint32(result.Size), HasFin: result.HasFin,
	}
}

// DecodeFailoverResult is the inverse of EncodeFailoverResult.
func DecodeFailoverResult(message *ovgatev1.FailoverAnswer) model.FailoverResult {
	result := model.FailoverResult{
		Outcome: model.FailoverOutcome(message.GetOutcome()), Holder: model.IncarnationID(message.GetHolder()), Term: model.Term(message.GetTerm()),
		Size: int(min(message.GetSize(), math.MaxInt32)), HasFin: message.GetHasFin(),
	}
	if progress := DecodeProgress(message.GetProgress()); progress != nil {
		result.Progress = *progress
	}
	return result
}
