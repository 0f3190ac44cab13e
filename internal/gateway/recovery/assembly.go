package recovery

import (
	"sync"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	chunkSize = wire.MaxFailoverDataSize
	// maxChunkCount exceeds what a Plan takes.
	maxChunkCount = maxDownloadSize/chunkSize + 2
)

// Assembly puts an agent's answers in order for a Plan. Chunk n is the answer whose data begins n*chunkSize bytes
// after the client's offset. AddAnswer may run concurrently with the other methods, which belong to the Plan's goroutine.
type Assembly struct {
	plan  *Plan
	first model.FailoverQuery

	mutex sync.Mutex
	// chunks has an element for each chunk that the agent is known to have. It is nil if that is missing or precedes nextIndex.
	chunks []*ovgatev1.FailoverAnswer
	// nextIndex is the number of chunks that plan has. receivedCount includes the later ones.
	nextIndex, receivedCount int
}

// NewAssembly takes a Plan that has had no answer.
func NewAssembly(plan *Plan) *Assembly {
	return &Assembly{plan: plan, first: plan.GetQuery(), chunks: make([]*ovgatev1.FailoverAnswer, 1)}
}

// GetQuery returns the query whose first answer is the chunk at index.
func (assembly *Assembly) GetQuery(index int) model.FailoverQuery {
	query := assembly.first
	query.Position += uint32(index * chunkSize)
	return query
}

// AddAnswer retains an answer with model.FailoverAvailable to GetQuery(queryIndex), unless it is a duplicate.
func (assembly *Assembly) AddAnswer(queryIndex int, answer *ovgatev1.FailoverAnswer) (isNew bool) {
	assembly.mutex.Lock()
	defer assembly.mutex.Unlock()
	// The guest may still send, so the record can grow.
	if count := min(queryIndex+(int(answer.Size)+chunkSize-1)/chunkSize, maxChunkCount); count > len(assembly.chunks) {
		assembly.chunks = append(assembly.chunks, make([]*ovgatev1.FailoverAnswer, count-len(assembly.chunks))...)
	}
	index := queryIndex + int(answer.Offset)/chunkSize
	if isNew = index >= assembly.nextIndex && index < len(assembly.chunks) && assembly.chunks[index] == nil; isNew {
		assembly.chunks[index] = answer
		assembly.receivedCount++
	}
	return isNew
}

// CountMissing returns the number of chunks that the agent is known to have, and that have not arrived.
func (assembly *Assembly) CountMissing() int {
	assembly.mutex.Lock()
	defer assembly.mutex.Unlock()
	return len(assembly.chunks) - assembly.receivedCount
}

// FindMissing returns the first run of up to maxCount missing chunks from startIndex on. count is 0 if there is none.
// The agent takes a query beyond its record for the loss of bytes, so no other chunk may be requested.
func (assembly *Assembly) FindMissing(startIndex, maxCount int) (index, count int) {
	assembly.mutex.Lock()
	defer assembly.mutex.Unlock()
	chunks := assembly.chunks
	for index = max(startIndex, assembly.nextIndex); index < len(chunks) && chunks[index] != nil; {
		index++
	}
	for count < maxCount && index+count < len(chunks) && chunks[index+count] == nil {
		count++
	}
	return index, count
}

// UpdatePlan passes on the chunks that are in order, and reports whether the Plan has all that the agent has. No call may follow that.
func (assembly *Assembly) UpdatePlan() (isComplete bool) {
	for !isComplete {
		index, answer := assembly.takeNextChunk()
		if answer == nil {
			return false
		}
		query := assembly.GetQuery(index - int(answer.Offset)/chunkSize)
		isComplete = assembly.plan.AddAnswer(query, wire.DecodeFailoverResult(answer), answer.Offset, answer.Data)
	}
	return true
}

func (assembly *Assembly) takeNextChunk() (index int, answer *ovgatev1.FailoverAnswer) {
	assembly.mutex.Lock()
	defer assembly.mutex.Unlock()
	if index = assembly.nextIndex; index == len(assembly.chunks) || assembly.chunks[index] == nil {
		return index, nil
	}
	answer, assembly.chunks[index] = assembly.chunks[index], nil
	assembly.nextIndex++
	return index, answer
}
