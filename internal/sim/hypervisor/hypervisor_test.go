package hypervisor

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/sim/linuxvm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestMigrateAndReturn(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	result := source.migrate(request, OutcomeCompleted)
	if result.RestoredTime <= result.PauseTime || result.ResumeTime != max(result.PauseTime+int64(request.Blackout), result.RestoredTime) ||
		result.RunningTime < result.ResumeTime || result.StateBytes == 0 {
		t.Fatalf("inconsistent result %+v", result)
	}
	expectOwner(destination, source, "a")
	if event := destination.getRunningLogs()[0].lastEvent; event.PauseTime != result.PauseTime || event.ResumeTime != result.ResumeTime {
		t.Fatalf("the application got %+v for result %+v", event, result)
	}
	if status := destination.listVMs()[0]; status.Paused || status.LastMigration != result {
		t.Fatalf("the destination lists %+v for result %+v", status, result)
	}

	request.Destination, request.PauseTime, request.ResumeArgument = source.Address(), monotime.Now()+int64(50*time.Millisecond), []byte("b")
	if result := destination.migrate(request, OutcomeCompleted); result.PauseTime < request.PauseTime {
		t.Fatalf("the VM paused at %d, before the requested %d", result.PauseTime, request.PauseTime)
	}
	expectOwner(source, destination, "ab")
	source.expectCalls("attach 0", "offer", "pause", "detach 2", "prepare", "resume")
	destination.expectCalls("prepare", "resume", "offer", "pause", "detach 3")
}

// heldWriter delays the first write after isArmed is set, and closes held at its start.
type heldWriter struct {
	io.Writer
	isArmed atomic.Bool
	held    chan struct{}
}

func (writer *heldWriter) Write(data []byte) (int, error) {
	if writer.isArmed.Swap(false) {
		close(writer.held)
		time.Sleep(200 * time.Millisecond)
	}
	return writer.Writer.Write(data)
}

func TestReturnPrecedesTheAnswerToTheCommit(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	answers := &heldWriter{held: make(chan struct{})}
	destination.agent.setHook("resume", func(context.Context) error {
		answers.isArmed.Store(true)
		return nil
	})
	var departure errgroup.Group
	departure.Go(func() error {
		front, acceptErr := proxy.Accept()
		back, dialErr := net.Dial("tcp", destination.Address())
		if err := errors.Join(acceptErr, dialErr); err != nil {
			return err
		}
		defer front.Close()
		defer back.Close()
		answers.Writer = front
		go func() { _, _ = io.Copy(answers, back) }()
		_, err := io.Copy(back, front)
		return err
	})
	returnRequest := request
	request.Destination, returnRequest.Destination = proxy.Addr().String(), source.Address()
	departure.Go(func() error {
		_, err := source.client.Migrate(t.Context(), request)
		return err
	})
	<-answers.held
	destination.migrate(returnRequest, OutcomeCompleted)
	if err := departure.Wait(); err != nil {
		t.Fatal(err)
	}
	expectOwner(source, destination, "aa")
}

func TestRequestedAborts(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	request.Abort = AbortBeforePause
	if result := source.migrate(request, OutcomeAbortedBeforePause); result.PauseTime != 0 || result.Failure != "" {
		t.Fatalf("result is %+v, expected no pause and no failure", result)
	}
	request.Abort = AbortAfterPause
	if result := source.migrate(request, OutcomeAbortedAfterPause); result.ResumeTime != result.PauseTime+int64(request.Blackout) || result.RunningTime < result.ResumeTime {
		t.Fatalf("result is %+v, expected a resume after the blackout", result)
	}
	expectOwner(source, destination, "a")
	request.Abort = AbortNone
	source.migrate(request, OutcomeCompleted)
	source.expectCalls("attach 0", "offer", "offer", "pause", "abort", "offer", "pause", "detach 4")
	destination.expectCalls("prepare", "cancel", "prepare", "cancel", "prepare", "resume")
}

// blockCall makes an agent call wait until release is called. entered is closed when the call starts.
func blockCall(h testHost, call string) (entered chan struct{}, release func()) {
	entered, released := make(chan struct{}), make(chan struct{})
	h.agent.setHook(call, func(ctx context.Context) error {
		close(entered)
		select {
		case <-released:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return entered, func() { close(released) }
}

func TestSlowAgentDelaysNeitherPauseNorRestore(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	_, release := blockCall(destination, "prepare")
	request.PauseTime = monotime.Now()
	var migration errgroup.Group
	var result MigrateResult
	migration.Go(func() (err error) {
		result, err = source.client.Migrate(t.Context(), request)
		return err
	})
	waitForCondition(t, "the VM pauses", func() bool { return source.listVMs()[0].Paused })
	if _, err := source.client.Migrate(t.Context(), request); !errors.Is(err, ErrBusy) {
		t.Fatalf("a second Migrate returned %v, expected ErrBusy", err)
	}
	time.Sleep(2 * time.Second) // Far longer than a restore takes.
	releaseTime := monotime.Now()
	release()
	if err := migration.Wait(); err != nil || result.ResumeTime > releaseTime || result.RunningTime < releaseTime {
		t.Fatalf("Migrate returned %+v and %v, expected the agent's answer at %d between ResumeTime and RunningTime", result, err, releaseTime)
	}
}

func TestFailuresLeaveVMOnSource(t *testing.T) {
	t.Parallel()
	fail := func(err error) func(context.Context) error { return func(context.Context) error { return err } }
	for name, testCase := range map[string]struct {
		injectFault func(source, destination testHost)
		outcome     Outcome
		arguments   string
		sourceCalls []string
	}{
		"destination is down": {
			func(_, destination testHost) { destination.Close() },
			OutcomeAbortedBeforePause, "", []string{"attach 0"},
		},
		"destination refuses to prepare": {
			func(_, destination testHost) { destination.agent.setHook("prepare", fail(host.ErrInvalid)) },
			OutcomeAbortedBeforePause, "", []string{"attach 0", "offer"},
		},
		"answer to pause is lost": {
			func(source, _ testHost) { source.agent.setHook("pause", fail(errors.New("connection closed"))) },
			OutcomeAbortedAfterPause, "a", []string{"attach 0", "offer", "pause", "attach 3"},
		},
		"destination refuses the commit": {
			func(_, destination testHost) { destination.agent.setHook("resume", fail(host.ErrConflict)) },
			OutcomeAbortedAfterPause, "a", []string{"attach 0", "offer", "pause", "abort"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, destination, request := startHosts(t, KindNetstack)
			testCase.injectFault(source, destination)
			if result := source.migrate(request, testCase.outcome); result.Failure == "" {
				t.Fatalf("result %+v names no failure", result)
			}
			expectOwner(source, destination, testCase.arguments)
			source.expectCalls(testCase.sourceCalls...)
		})
	}
}

func TestDestinationFailsBeforeCommit(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	entered, _ := blockCall(destination, "prepare")
	request.PauseTime = monotime.Now()
	go func() {
		<-entered
		waitForCondition(t, "the VM pauses", func() bool { return source.listVMs()[0].Paused })
		destination.Close()
	}()
	source.migrate(request, OutcomeAbortedAfterPause)
	expectOwner(source, destination, "a")
}

func TestDestinationFailsAfterCommit(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	entered, _ := blockCall(destination, "resume")
	go func() {
		<-entered
		destination.Close()
	}()
	if _, err := source.client.Migrate(t.Context(), request); !errors.Is(err, ErrLost) {
		t.Fatalf("Migrate returned %v, expected ErrLost", err)
	}
	if statuses := source.listVMs(); len(statuses) != 0 {
		t.Fatalf("the source kept %+v after its commit", statuses)
	}
}

func TestSourceFailsAfterCommit(t *testing.T) {
	t.Parallel()
	source, destination, request := startHosts(t, KindNetstack)
	entered, release := blockCall(destination, "resume")
	var migration errgroup.Group
	migration.Go(func() error {
		_, err := source.client.Migrate(t.Context(), request)
		return err
	})
	<-entered
	source.Close()
	release()
	if err := migration.Wait(); err == nil {
		t.Fatal("Migrate succeeded on a closed host")
	}
	waitForCondition(t, "the VM resumes", func() bool { return !destination.listVMs()[0].Paused })
	expectOwner(destination, source, "a")
}

func TestCreateAndDelete(t *testing.T) {
	t.Parallel()
	h := startHost(t, "127.0.0.1:0")
	specs := []Spec{newSpec(""), newSpec(KindNetstack)}
	if err := h.client.Create(t.Context(), specs); err != nil {
		t.Fatal(err)
	}
	for expected, spec := range map[string]Spec{"already on this host": specs[0], `kind is "qemu"`: newSpec("qemu"), "IPv4": {}} {
		if err := h.client.Create(t.Context(), []Spec{spec}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Create returned %v, expected %q", err, expected)
		}
	}
	if status, err := h.client.Delete(t.Context(), specs[0].ID); err != nil || status.Spec != specs[0] {
		t.Fatalf("Delete returned %+v and %v", status, err)
	}
	if _, err := h.client.Delete(t.Context(), specs[0].ID); !errors.Is(err, ErrNotFound) {
		t.Fatalf("a second Delete returned %v, expected ErrNotFound", err)
	}
	if statuses := h.listVMs(); len(statuses) != 1 || statuses[0].Spec != specs[1] {
		t.Fatalf("the host lists %+v, expected %+v", statuses, specs[1])
	}
	h.expectCalls("attach 0", "attach 0", "delete")
}

func TestClientReconnects(t *testing.T) {
	t.Parallel()
	first := startHost(t, "127.0.0.1:0")
	before := monotime.Now()
	if now, err := first.client.GetTime(t.Context()); err != nil || now < before || now > monotime.Now() {
		t.Fatalf("GetTime returned %d and %v, expected the current time", now, err)
	}
	first.Close()
	startHost(t, first.Address())
	waitForCondition(t, "the client reaches the restarted host", func() bool {
		_, err := first.client.GetTime(t.Context())
		return err == nil
	})
}

func TestMigrateLinuxVM(t *testing.T) {
	testenv.RequireRoot(t)
	source, destination, request := startHosts(t, KindLinux)
	source.migrate(request, OutcomeCompleted)
	source.Close()
	// The interface exists only while a process holds its descriptor, and the command runs only if thawed.
	command := exec.Command("grep", "-q", "eth0", "/proc/self/net/dev")
	if err := errors.Join(linuxvm.StartCommand(request.VM, command), command.Wait()); err != nil {
		t.Fatalf("look for the guest's interface: %v", err)
	}
	if _, err := destination.client.Delete(t.Context(), request.VM); err != nil {
		t.Fatal(err)
	}
	if err := linuxvm.StartCommand(request.VM, exec.Command("true")); !errors.Is(err, linuxvm.ErrNotFound) {
		t.Fatalf("StartCommand in the deleted VM returned %v, expected ErrNotFound", err)
	}
}
