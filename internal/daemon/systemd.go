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
// It reports whether the process is in such a unit.
func NotifyMainProcess() (isInUnit bool) {
	return notifySystemd(fmt.Sprintf("MAINPID=%d\n%s", os.Getpid(), systemd.SdNotifyReady))
}

func notifySystemd(state string) (isSent bool) {
	isSent, err := systemd.SdNotify(true, state)
	if err != nil {
		slog.Warn("systemd not notified of readiness", "error", err)
	}
	return isSent
}
