package store

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newEtcdLogger returns a zap logger that writes to logger.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	return zap.New(slogCore{logger: logger.With("component", "etcd")})
}

// slogCore forwards zap entries to slog at a lower level: etcd warns several
// times a second while any peer is down, which is routine here.
type slogCore struct {
	logger *slog.Logger
}

func convertLevel(level zapcore.Level) slog.Level {
	switch {
	case level > zapcore.ErrorLevel:
		return slog.LevelError
	case level == zapcore.ErrorLevel:
		return slog.LevelWarn
	default:
		return slog.LevelDebug
	}
}

func convertFields(fields []zapcore.Field) []slog.Attr {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	var attributes []slog.Attr
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attributes = append(attributes, slog.Any(key, encoder.Fields[key]))
	}
	return attributes
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level > zapcore.DebugLevel && c.logger.Enabled(context.Background(), convertLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{logger: slog.New(c.logger.Handler().WithAttrs(convertFields(fields)))}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	if entry.Level >= zapcore.PanicLevel {
		// The process ends before the log's queue is written, so the panic has to state the cause.
		panic(fmt.Sprint("etcd: ", entry.Message, " ", convertFields(fields)))
	}
	c.logger.LogAttrs(context.Background(), convertLevel(entry.Level), entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }
