package daemon

import (
	"log/slog"

	systemd "github.com/coreos/go-systemd/v22/daemon"
)

// NotifyReady ends the start of a systemd unit with Type=notify. Outside such a unit it does nothing.
// The first call clears NOTIFY_SOCKET, so later ones do nothing either.
func NotifyReady() {
	if _, err := systemd.SdNotify(true, systemd.SdNotifyReady); err != nil {
		slog.Warn("systemd not notified of readiness", "error", err)
	}
}
