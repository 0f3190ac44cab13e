package daemon

import (
	"fmt"
	"log/slog"
	"os"

	systemd "github.com/coreos/go-systemd/v22/daemon"
)

// NotifyReady ends the start of a systemd unit with Type=notify. Outside such a unit it does nothing.
// The first call clears NOTIFY_SOCKET, so later ones do nothing either.
func NotifyReady() { notifySystemd(systemd.SdNotifyReady) }

// NotifyMainProcess is NotifyReady for a process that replaces the unit's main process. The unit needs NotifyAccess=all.
func NotifyMainProcess() {
	notifySystemd(fmt.Sprintf("MAINPID=%d\n%s", os.Getpid(), systemd.SdNotifyReady))
}

func notifySystemd(state string) {
	if _, err := systemd.SdNotify(true, state); err != nil {
		slog.Warn("systemd not notified of readiness", "error", err)
	}
}
