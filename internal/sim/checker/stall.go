package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

const (
	windowDuration = 5 * time.Second
	// caughtUpBacklog is how far behind its schedule a bulk session may be when it has caught up.
	caughtUpBacklog  = 200 * time.Millisecond
	worstSampleCount = 20
)

// window selects the frames of one pause's samples, or of a gap.
type window struct {
	pause *Pause // nil for a gap
	start int64  // The pause's resume time.
	end   int64  // Exclusive bound of the scheduled times.
	// truncationTime is the session's.
	truncationTime int64
}

// getWaitEnd returns until when the receiver waited for frame.
func (window window) getWaitEnd(frame *frame) int64 {
	if frame.deliveryTime == never {
		return window.truncationTime
	}
	return frame.deliveryTime
}

func (window window) contains(frame *frame) bool {
	return frame.scheduledTime < window.end && frame.deliveryTime > window.start || window.pause != nil && frame.pauseTag == uint32(window.pause.Index)+1
}

// sample is the stall of one direction of one session after one pause.
type sample struct {
	session *session
	pause   *Pause
	sender  record.Side
	phase   int
	stall   int64
	// frameIndex is the frame that determines the stall, or -1 if the window is empty.
	frameIndex int
	// isTruncated is set if an undelivered frame counts only until the session's truncationTime.
	isTruncated bool
}

func (checker *checker) measurePauses() {
	var delays, overruns, agentWaits []int64
	for _, pause := range checker.Pauses {
		phase, _ := checker.findPhase(pause.PauseTime)
		checker.report.Phases[phase].MigrationCount++
		delays = append(delays, checker.measurePauseDelay(&pause))
		agentWaits = append(agentWaits, pause.RunningTime-pause.ResumeTime)
		if overrun := pause.ResumeTime - pause.PauseTime - int64(pause.Blackout); overrun > 0 {
			overruns = append(overruns, overrun)
		}
	}
	checker.report.PauseDelayMaxMs = summarizeDurations(delays).Max
	checker.report.RestoreOverrun = summarizeDurations(overruns)
	checker.report.ResumeDelay = summarizeDurations(agentWaits)
}

func (checker *checker) measureStalls() {
	var samples []sample
	for _, session := range checker.sessions {
		if _, class := checker.getKind(session); session.isOpened() && class != workload.StallBackpressure {
			samples = checker.appendSamples(samples, session, class == workload.StallBulk)
		}
	}
	checker.summarizeSamples(samples)
}

// getExcludedTime returns the times that count as no stall of session.
func (checker *checker) getExcludedTime(session *session) intervalSet {
	if freezes, waits := session.collectHolderIntervals(checker.freezes), checker.listFailoverWaits(session); len(freezes)+len(waits)+len(session.vm.partitions) > 0 {
		return newIntervalSet(session.vm.blackouts, freezes, waits, session.vm.partitions)
	}
	return session.vm.blackouts
}

func (checker *checker) appendSamples(samples []sample, session *session, isBulk bool) []sample {
	// Earlier blackouts and the pause's own end before every interval that is measured.
	excluded := checker.getExcludedTime(session)
	for index, pause := range session.vm.pauses {
		if session.openTime > pause.ResumeTime || session.endTime < pause.PauseTime {
			continue
		}
		window := window{pause: pause, start: pause.ResumeTime, end: pause.ResumeTime + int64(windowDuration), truncationTime: session.truncationTime}
		if index+1 < len(session.vm.pauses) {
			window.end = min(window.end, session.vm.pauses[index+1].PauseTime)
		}
		for _, sender := range []record.Side{record.Client, record.Guest} {
			frames := session.sides[sender].frames
			next := sample{session: session, pause: pause, sender: sender}
			next.measureWindow(frames, window, excluded, isBulk)
			next.phase = checker.findSamplePhase(frames, window)
			if session.truncationTime < pause.ResumeTime && !session.isCorrupt && (next.isTruncated || next.frameIndex < 0) {
				checker.report.Phases[next.phase].DroppedSampleCount++
				continue
			}
			checker.addClockError(&next, window, excluded)
			if session.endTime < window.end && (session.isLost || session.isCorrupt) {
				next.stall = never // The rest of the window's schedule was not even sent.
			}
			if next.isTruncated {
				checker.report.Phases[next.phase].TruncatedSampleCount++
			}
			samples = append(samples, next)
			if isBulk {
				catchUp := excluded.measureOutside(pause.ResumeTime, min(findCatchUpTime(frames, pause.ResumeTime), session.truncationTime))
				if catchUp != never {
					catchUp -= int64(pause.Blackout)
				}
				checker.raiseMaximum("bulk_catch_up_max_ms", &checker.report.BulkCatchUpMaxMs, catchUp, session)
			}
		}
	}
	return samples
}

// measureWindow sets the stall and the frame that determines it, and marks the window's frames.
func (sample *sample) measureWindow(frames []frame, window window, excluded intervalSet, isBulk bool) {
	sample.frameIndex = -1
	for index := range frames {
		frame := &frames[index]
		if !window.contains(frame) {
			continue
		}
		frame.isInWindow = true
		start, end := max(frame.scheduledTime, window.start), window.getWaitEnd(frame)
		if end != frame.deliveryTime {
			sample.isTruncated = true
		}
		if isBulk && index > 0 {
			start = max(start, frames[index-1].deliveryTime)
		}
		if duration := excluded.measureOutside(start, end); duration > sample.stall || sample.frameIndex < 0 {
			sample.stall, sample.frameIndex = duration, index
		}
	}
}

// findCatchUpTime returns the first time from resumeTime at which the oldest frame that has not
// arrived is less than caughtUpBacklog behind its schedule.
func findCatchUpTime(frames []frame, resumeTime int64) int64 {
	now := resumeTime
	for _, frame := range frames {
		if frame.deliveryTime <= now {
			continue
		}
		if now-frame.scheduledTime < int64(caughtUpBacklog) {
			break
		}
		now = frame.deliveryTime
	}
	return now
}

// findSamplePhase returns the pause's phase, or a later one in which the window overlaps a fault.
func (checker *checker) findSamplePhase(frames []frame, window window) int {
	phase, _ := checker.findPhase(window.pause.PauseTime)
	if len(checker.Faults) == 0 {
		return phase
	}
	spans := intervalSet{{window.pause.ResumeTime, window.end}}
	for index := range frames {
		frame := &frames[index]
		if waitEnd := window.getWaitEnd(frame); window.contains(frame) && waitEnd > max(window.end, frame.scheduledTime) && waitEnd != never {
			// The fault that ends a wait has not caused it.
			spans = append(spans, interval{frame.scheduledTime, waitEnd - 1})
		}
	}
	for _, fault := range checker.Faults {
		for _, span := range spans {
			if span.overlaps(fault.getInterval()) {
				faultPhase, _ := checker.findPhase(max(span.start, fault.Start))
				phase = max(phase, faultPhase)
			}
		}
	}
	return phase
}

func (checker *checker) summarizeSamples(samples []sample) {
	report := checker.report
	slices.SortStableFunc(samples, func(a, b sample) int { return cmp.Compare(b.stall, a.stall) })
	for _, sample := range samples {
		report.samples = append(report.samples, checker.describeSample(sample))
	}
	for index := range report.Phases {
		phase := &report.Phases[index]
		var all, hot []int64
		var byDirection [2][]int64
		byMode, worstByPause := map[workload.ProbeMode][]int64{}, map[*Pause]int64{}
		for sampleIndex, sample := range samples {
			if sample.phase != index {
				continue
			}
			if _, found := worstByPause[sample.pause]; !found {
				worstByPause[sample.pause] = sample.stall
				if len(phase.WorstSamples) < worstSampleCount {
					phase.WorstSamples = append(phase.WorstSamples, report.samples[sampleIndex])
				}
			}
			if sample.frameIndex < 0 {
				phase.EmptySampleCount++
			}
			all = append(all, sample.stall)
			if sample.session.vm.Hot {
				hot = append(hot, sample.stall)
			} else {
				byDirection[sample.sender] = append(byDirection[sample.sender], sample.stall)
				byMode[sample.pause.Mode] = append(byMode[sample.pause.Mode], sample.stall)
			}
		}
		phase.ClientToGuest, phase.GuestToClient = summarizeDurations(byDirection[record.Client]), summarizeDurations(byDirection[record.Guest])
		phase.SampleCount, phase.StallMaxMs = len(all), summarizeDurations(all).Max
		phase.StallP50Ms = summarizeDurations(slices.Concat(byDirection[:]...)).P50
		phase.StallP99Ms = max(phase.ClientToGuest.P99, phase.GuestToClient.P99)
		phase.HotVMs, phase.PauseWorst = summarizeDurations(hot), summarizeDurations(slices.Collect(maps.Values(worstByPause)))
		for mode, stalls := range byMode {
			phase.ProbeModes[cmp.Or(string(mode), "none")] = summarizeDurations(stalls)
		}
	}
	checker.checkSampleCount()
}

// checkSampleCount derives the number of samples from the sessions' open and end times alone.
func (checker *checker) checkSampleCount() {
	expectedCount, actualCount := 0, 0
	for _, session := range checker.sessions {
		if _, class := checker.getKind(session); session.isOpened() && class != workload.StallBackpressure {
			for _, blackout := range session.vm.blackouts {
				if blackout.overlaps(interval{session.openTime, session.endTime}) {
					expectedCount += 2
				}
			}
		}
	}
	for _, phase := range checker.report.Phases {
		actualCount += phase.SampleCount + phase.DroppedSampleCount
	}
	checker.report.ExpectedSampleCount = expectedCount
	if actualCount != expectedCount {
		checker.report.addViolation(true, "there are %d stall samples, including the dropped ones, but the session log implies %d", actualCount, expectedCount)
	}
}

func (checker *checker) describeSample(sample sample) Sample {
	session, pause := sample.session, sample.pause
	kind, _ := checker.getKind(session)
	description := Sample{
		StallMs: toMilliseconds(sample.stall), Phase: checker.report.Phases[sample.phase].Phase,
		Direction: sample.sender.String() + "_to_" + sample.sender.Peer().String(),
		Session:   session.id.String(), SessionID: session.attempt.ProductID, Kind: kind, Gateway: session.getHolder(pause.ResumeTime),
		VM: session.vm.Name, VMID: session.vm.ID, Hot: session.vm.Hot,
		Pause: pause.Index, Source: pause.Source, Destination: pause.Destination, Aborted: pause.Aborted, ProbeMode: pause.Mode,
		ResumeS: checker.toSeconds(pause.ResumeTime), BlackoutMs: toMilliseconds(pause.ResumeTime - pause.PauseTime),
		ResumeDelayMs: toMilliseconds(pause.RunningTime - pause.ResumeTime), FrameIndex: sample.frameIndex,
	}
	if sample.frameIndex >= 0 {
		frame := session.sides[sample.sender].frames[sample.frameIndex]
		description.FrameBytes, description.FrameScheduledMs = int(frame.byteCount), toMilliseconds(frame.scheduledTime-pause.ResumeTime)
	}
	return description
}

// measureFrames computes the totals and the latency outside the windows that measureStalls has marked.
func (checker *checker) measureFrames() {
	report := checker.report
	latencies := make([][]int64, len(report.Phases))
	for _, session := range checker.sessions {
		if !session.isOpened() {
			continue
		}
		report.Traffic.SessionCount++
		_, class := checker.getKind(session)
		failures := session.collectHolderIntervals(checker.failures)
		for _, side := range session.sides {
			for _, frame := range side.frames {
				if frame.deliveryTime == never {
					continue
				}
				report.Traffic.FrameCount++
				report.Traffic.ByteCount += int64(frame.byteCount)
				if frame.endsMessage {
					report.Traffic.MessageCount++
				}
				if class != workload.StallInteractive || frame.isInWindow || failures.overlaps(interval{frame.scheduledTime, frame.deliveryTime}) {
					continue
				}
				if slices.ContainsFunc(session.vm.partitions, frame.isAffectedByPartition) {
					continue
				}
				if phase, isInPhase := checker.findPhase(frame.scheduledTime); isInPhase {
					latencies[phase] = append(latencies[phase], frame.deliveryTime-frame.scheduledTime)
				}
			}
		}
	}
	for index := range report.Phases {
		phase := &report.Phases[index]
		phase.UnaffectedLatency = summarizeDurations(latencies[index])
		phase.UnaffectedLatencyP99Ms = phase.UnaffectedLatency.P99
	}
	report.ClientGeneratorLag = summarizeDurations(checker.lags[record.Client])
	report.GuestGeneratorLag = summarizeDurations(checker.lags[record.Guest])
}
