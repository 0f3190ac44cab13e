package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// runSystemctl stands in for the systemctl commands of docs/deploy.md, because the test's machines
// have no init system. It applies the installed unit's command, user, capabilities, directories and
// Type=notify. It has no timeouts, restarts or sandbox.
func runSystemctl(arguments []string) error {
	unit := arguments[len(arguments)-1]
	if unit == "daemon-reload" {
		return nil // Each command reads the unit's file.
	}
	switch verb := strings.Join(arguments[:len(arguments)-1], " "); verb {
	case "enable --now", "start":
		return startUnit(unit)
	case "reload":
		return runUnitCommand(unit, "ExecReload", awaitMainProcess)
	case "disable --now --no-block":
		return signalUnit(unit, syscall.SIGTERM)
	case "stop":
		return stopUnit(unit)
	case "restart":
		return errors.Join(stopUnit(unit), startUnit(unit))
	case "is-active":
		return signalUnit(unit, 0)
	case "kill --signal SIGSTOP":
		return signalUnit(unit, syscall.SIGSTOP)
	default:
		return fmt.Errorf("%q is not implemented", verb)
	}
}

// parseUnit returns the settings of a unit file, whichever section they are in.
func parseUnit(content string) map[string]string {
	settings := map[string]string{}
	for line := range strings.Lines(content) {
		if key, value, found := strings.Cut(strings.TrimSpace(line), "="); found && !strings.HasPrefix(key, "#") {
			settings[key] = value
		}
	}
	return settings
}

func getPIDFile(unit string) string { return "/run/" + unit + ".pid" }

func startUnit(unit string) error { return runUnitCommand(unit, "ExecStart", awaitReadiness) }

// unitCommand is a running command of a unit.
type unitCommand struct {
	*exec.Cmd
	unit          string
	settings      map[string]string
	notifications net.PacketConn
}

// runUnitCommand starts the command of the setting key, and returns the result of await.
func runUnitCommand(unit, key string, await func(unitCommand) error) error {
	template, instance, isInstance := strings.Cut(unit, "@")
	if isInstance {
		template += "@"
	}
	content, err := os.ReadFile("/lib/systemd/system/" + template + ".service")
	if err != nil {
		return err
	}
	settings := parseUnit(strings.ReplaceAll(string(content), "%i", instance))
	user := cmp.Or(settings["User"], "root")
	for key, parent := range map[string]string{"StateDirectory": "/var/lib", "RuntimeDirectory": "/run"} {
		if name := settings[key]; name != "" {
			if err := exec.Command("install", "-d", "-o", user, filepath.Join(parent, name)).Run(); err != nil {
				return fmt.Errorf("create %s: %w", key, err)
			}
		}
	}
	options := []string{"--reuid", user, "--regid", user, "--init-groups", "--no-new-privs"}
	for key, flags := range map[string][]string{"AmbientCapabilities": {"--inh-caps", "--ambient-caps"}, "CapabilityBoundingSet": {"--bounding-set"}} {
		for _, flag := range flags {
			if names := settings[key]; names != "" {
				options = append(options, flag+"=-all,"+strings.NewReplacer("cap_", "+", " ", ",").Replace(strings.ToLower(names)))
			}
		}
	}
	// An abstract socket belongs to the machine's network namespace.
	notifications, err := net.ListenPacket("unixgram", "@notify")
	if err != nil {
		return err
	}
	defer notifications.Close()
	log, err := os.OpenFile(filepath.Join(os.Getenv("LOG_DIRECTORY"), os.Getenv("NAME")+"."+unit+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	environment, _ := os.ReadFile(strings.TrimPrefix(settings["EnvironmentFile"], "-")) // It is optional.
	commandLine := os.Expand(settings[key], func(name string) string { return parseUnit(string(environment))[name] })
	command := exec.Command("setpriv", slices.Concat(options, strings.Fields(commandLine))...)
	command.Dir, command.Env, command.Stdout, command.Stderr = "/", []string{"NOTIFY_SOCKET=@notify"}, log, log
	if name := settings["RuntimeDirectory"]; name != "" {
		command.Env = append(command.Env, "RUNTIME_DIRECTORY=/run/"+name)
	}
	if err := command.Start(); err != nil {
		return err
	}
	return await(unitCommand{command, unit, settings, notifications})
}

func awaitReadiness(command unitCommand) error {
	unit, notifications := command.unit, command.notifications
	if err := os.WriteFile(getPIDFile(unit), []byte(strconv.Itoa(command.Process.Pid)), 0o600); err != nil || command.settings["Type"] != "notify" {
		return err
	}
	go func() {
		_ = command.Wait() // Any exit before the notification is a failure.
		notifications.Close()
	}()
	message := make([]byte, 64)
	if size, _, err := notifications.ReadFrom(message); err != nil || string(message[:size]) != "READY=1" {
		return fmt.Errorf("%s sent %q before it ended, expected READY=1", unit, message[:size])
	}
	return nil
}

// awaitMainProcess expects that the command has named a new main process before its exit.
func awaitMainProcess(command unitCommand) error {
	if err := command.Wait(); err != nil || command.settings["NotifyAccess"] != "all" {
		return fmt.Errorf("the reload of %s has the error %w, and NotifyAccess is %q", command.unit, err, command.settings["NotifyAccess"])
	}
	message := make([]byte, 64)
	size, _, err := command.notifications.ReadFrom(message)
	if err != nil {
		return err
	}
	return os.WriteFile(getPIDFile(command.unit), []byte(parseUnit(string(message[:size]))["MAINPID"]), 0o600)
}

func signalUnit(unit string, signal syscall.Signal) error {
	content, err := os.ReadFile(getPIDFile(unit))
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(string(content))
	if err != nil {
		return err
	}
	return syscall.Kill(pid, signal)
}

func stopUnit(unit string) error {
	err := signalUnit(unit, syscall.SIGTERM)
	for err == nil && signalUnit(unit, 0) == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}
