package daemon

import (
	"log/slog"
	"os"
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
func (config *Config) StartLogSpool() {
	if config.Credentials != "" {
		getLogQueue().StartSpool(config.Credentials)
	}
}

// FlushLog writes the queued log records, unless stderr is blocked.
func FlushLog() { getLogQueue().Flush() }

// GetLogQueue returns the queue of stderr.
func GetLogQueue() *logqueue.Writer { return getLogQueue() }

// GetLostLogRecordCount returns the number of log records that stderr did not take, as a metric's value.
func GetLostLogRecordCount() float64 { return float64(getLogQueue().GetLostCount()) }
