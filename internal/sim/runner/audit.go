package runner

import (
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// readAuditRecords returns the attempts that this machine's gateways have accepted, and their transfers. A client
// sees the same errors for a refusal and for a later failure, and learns of a transfer only when it is reachable.
func (r *run) readAuditRecords() (assignments []checker.Assignment, transfers []checker.Transfer, err error) {
	for _, name := range r.cluster.LocalNames(cluster.RoleGateway) {
		processes, err := r.cluster.Processes(name)
		if err != nil {
			return nil, nil, err
		}
		for _, process := range processes {
			log, err := os.ReadFile(process.LogFile)
			if err != nil {
				return nil, nil, err
			}
			text := string(log)
			assignments, transfers = appendAssignments(assignments, name, text), appendTransfers(transfers, name, text)
		}
	}
	return assignments, transfers, nil
}

// readVerdicts returns those that this machine's nodes have issued.
func (r *run) readVerdicts() (verdicts []checker.Verdict, err error) {
	processes, err := r.cluster.Processes(r.cluster.LocalNames(cluster.RoleGateway, cluster.RoleControl)...)
	if err != nil {
		return nil, err
	}
	for _, process := range processes {
		log, err := os.ReadFile(process.LogFile)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(log)) {
			if _, fields, isVerdict := strings.Cut(line, `msg="issuing a verdict`); isVerdict {
				verdicts = append(verdicts, checker.Verdict{Gateway: getLogField(fields, "gateway"), Time: getLogTime(line)})
			}
		}
	}
	return verdicts, nil
}

func appendTransfers(transfers []checker.Transfer, gateway, log string) []checker.Transfer {
	for line := range strings.Lines(log) {
		successor, event := gateway, getLogField(line, "event")
		if event == "session_transfer" {
			successor = getLogField(line, "successor")
		} else if event != "session_adopt" && event != "session_failover" {
			continue
		}
		if term, err := strconv.Atoi(getLogField(line, "term")); err == nil && successor != "" {
			transfers = append(transfers, checker.Transfer{SessionID: getLogField(line, "session"), Successor: successor, Term: term, Time: getLogTime(line), IsFailover: event == "session_failover"})
		}
	}
	return transfers
}

func appendAssignments(assignments []checker.Assignment, gateway, log string) []checker.Assignment {
	for line := range strings.Lines(log) {
		if getLogField(line, "event") == "session_attempt" && getLogField(line, "result") == "accepted" {
			assignments = append(assignments, checker.Assignment{
				Gateway: gateway, SessionID: getLogField(line, "session"), ClientEndpoint: getLogField(line, "client"),
				Tenant: getLogField(line, "tenant"), Target: getLogField(line, "target"), Time: getLogTime(line),
			})
		}
	}
	return assignments
}

// getLogTime returns the time of a line of slog.TextHandler on the run's clock, or 0.
func getLogTime(line string) int64 {
	loggedAt, err := time.Parse(time.RFC3339, getLogField(" "+line, slog.TimeKey))
	if err != nil {
		return 0
	}
	return monotime.Now() - int64(time.Since(loggedAt))
}

// getLogField returns a value without spaces from a line of slog.TextHandler, or "".
func getLogField(line, key string) string {
	_, rest, _ := strings.Cut(line, " "+key+"=")
	value, _, _ := strings.Cut(rest, " ")
	return strings.TrimSpace(value)
}
