package client

import "time"

// hearingReport is the evidence that a gateway still sends heartbeats. A witness that resumes after a freeze reads old
// heartbeats from its socket, and reports them as recent. So its report is withdrawn if it misses the very next heartbeat.
// All times are values of readClock.
type hearingReport struct {
	// heardAt is 0, or the last time at which a witness has received a heartbeat.
	heardAt time.Duration
	// witness has made the first report, which has arrived at reportedAt. isConfirmed is set once it has received a later heartbeat.
	witness     query
	reportedAt  time.Duration
	isConfirmed bool
}

func (report *hearingReport) recordAnswer(received answer, now time.Duration) {
	silence := getWitnessSilence(received.VerdictAnswer)
	isReporter := report.heardAt != 0 && received.endpoint == report.witness.endpoint
	if !hearsGateway(received.VerdictAnswer) {
		if isReporter && silence > 0 && !report.isConfirmed && received.startedAt >= report.reportedAt {
			*report = hearingReport{}
		}
		return
	}
	if report.heardAt == 0 {
		report.witness, report.reportedAt = received.query, now
	}
	heardAt := received.startedAt - silence
	report.heardAt = max(report.heardAt, heardAt)
	// The socket's backlog has been read within timerSlack.
	report.isConfirmed = report.isConfirmed || isReporter && heardAt > report.reportedAt+timerSlack
}

// needsConfirmation reports whether the witness should be asked again.
func (report *hearingReport) needsConfirmation(now time.Duration) bool {
	return report.heardAt != 0 && !report.isConfirmed && now-report.reportedAt < verdictMargin
}
