package daemon

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync"

	"github.com/ovgate/ovgate/internal/util/logqueue"
)

var getLogQueue = sync.OnceValue(func() *logqueue.Writer { return logqueue.New(os.Stderr) })

// ConfigureLogging makes log/slog write to stderr at the configured level, without ever blocking.
// The process must call FlushLog before it exits.
func (config *Config) ConfigureLogging() error {
	var level slog.Level
	var validator Validator
	validator.Require(config.LogLevel == "" || level.UnmarshalText([]byte(config.LogLevel)) == nil, "log-level", config.LogLevel, "debug, info, warn or error")
	slog.SetDefault(slog.New(slog.NewTextHandler(getLogQueue(), &slog.HandlerOptions{Level: level})))
	return validator.Err()
}

// StartLogSpool makes the queued log records outlast the process, and logs those of the node's earlier processes.
// The spool is in the runtime directory that systemd names, which is on tmpfs, or else beside the credentials.
func (config *Config) StartLogSpool() {
	if config.Credentials == "" {
		return // The daemon reports that.
	}
	// systemd separates several runtime directories with colons.
	runtimeDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	queue, directory := getLogQueue(), cmp.Or(runtimeDirectory, config.Credentials)
	spoolErr := queue.StartSpool(directory)
	if err := errors.Join(queue.RecoverSpools(config.Credentials), queue.RecoverSpools(directory)); err != nil {
		slog.Warn("log records of an earlier process not recovered", "error", err)
	}
	if spoolErr != nil {
		spoolErr = queue.StartSpool(directory) // The recovered files may have taken the space.
	}
	if spoolErr != nil {
		slog.Warn("queued audit records will not outlast the process", "error", spoolErr)
	}
}

// FlushLog writes the queued log records, unless stderr is blocked. It precedes the exit of the process.
func FlushLog() {
	getLogQueue().Flush()
	getLogQueue().RemoveEmptySpool()
}

// GetLogQueue returns the queue of stderr.
func GetLogQueue() *logqueue.Writer { return getLogQueue() }

// GetLostLogRecordCount returns the number of log records that stderr did not take, as a metric's value.
func GetLostLogRecordCount() float64 { return float64(getLogQueue().GetLostCount()) }
