package runner

import (
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// readAssignments returns the attempts that this machine's gateways have accepted. It needs their
// audit records, because a client sees the same errors for a refusal and for a later failure.
func (r *run) readAssignments() (assignments []checker.Assignment, err error) {
	for _, name := range r.cluster.LocalNames(cluster.RoleGateway) {
		processes, err := r.cluster.Processes(name)
		if err != nil {
			return nil, err
		}
		for _, process := range processes {
			log, err := os.ReadFile(process.LogFile)
			if err != nil {
				return nil, err
			}
			assignments = appendAssignments(assignments, name, string(log))
		}
	}
	return assignments, nil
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
