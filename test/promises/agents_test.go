package promises

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path"
	"slices"
	"syscall"
	"time"
)

const (
	// hypervisorSocket is where a hypervisor calls its standalone agent, and agentSocket is where that
	// agent listens. A proxy joins them, so that a fault can begin at an exact step of a migration.
	hypervisorSocket = "agent.sock"
	agentSocket      = "proxied.sock"

	// The fault begins before the agent has the request, or before the hypervisor has the response.
	phaseRequest  = "request"
	phaseResponse = "response"
	// In these two phases the hypervisor's call also fails. A late request reaches the agent after the
	// fault, as if the call had timed out in the accept queue of the frozen agent.
	phaseLateRequest  = "late request"
	phaseLostResponse = "lost response"
	// lateRequestDelay lets the hypervisor's next call overtake a late request.
	lateRequestDelay = 100 * time.Millisecond
)

var migrationCalls = []string{"Offer", "Prepare", "Pause", "Resume", "Detach", "Abort", "Cancel"}

// breakpoint holds the next call of method, on any host, until released is closed.
type breakpoint struct {
	method, phase string
	hosts         chan string
	released      chan struct{}
}

// listMigrationFaults returns, for each call of a migration, a restart with each kind of disk, a freeze and a timeout.
func listMigrationFaults() (list []fault) {
	restart, freeze := getFault(hostAgentRestart), getFault(hostAgentFreeze)
	restart.duration = 300 * time.Millisecond
	for _, method := range migrationCalls {
		for _, restart.disk = range diskKinds {
			list = append(list, addBreakpoint(restart, method, phaseRequest, phaseResponse, phaseLostResponse))
		}
		list = append(list, addBreakpoint(freeze, method, phaseRequest, phaseResponse), addBreakpoint(freeze, method, phaseLateRequest))
	}
	return list
}

// addBreakpoint returns a fault that applies f to the next agent that gets a call of method, in one of phases.
func addBreakpoint(f fault, method string, phases ...string) fault {
	var held *breakpoint
	inject := f.inject
	f.hasBreakpoint = true
	f.prepare = func(r *run, random *rand.Rand, record *faultRecord) {
		held = &breakpoint{method, phases[random.IntN(len(phases))], make(chan string, 1), make(chan struct{})}
		record.Detail = fmt.Sprintf("at the %s of %s", held.phase, method)
		r.breakpoint.Store(held)
		select {
		case record.Node = <-held.hosts:
		case <-time.After(recoveryTimeout):
			r.t.Errorf("no hypervisor called %s in %s", method, recoveryTimeout)
		}
	}
	f.inject = func(r *run, random *rand.Rand, record *faultRecord) func() {
		restore := inject(r, random, record)
		if held.phase != phaseLateRequest {
			close(held.released)
			return restore
		}
		// The first signal fails the call, and the second delivers its request.
		held.released <- struct{}{}
		return func() {
			restore()
			time.Sleep(lateRequestDelay)
			close(held.released)
		}
	}
	return f
}

// isAbortAwaited reports whether the breakpoint needs an aborted migration.
func (r *run) isAbortAwaited() bool {
	armed := r.breakpoint.Load()
	return armed != nil && (armed.method == "Abort" || armed.method == "Cancel")
}

// startAgentProxies only links the two sockets if no fault has a breakpoint. A proxy adds the
// recorder's scheduling delays to each call in a pause, and the VM's late resume counts as a stall.
func (r *run) startAgentProxies() {
	r.agentAddresses = map[string]*net.UnixAddr{}
	hasBreakpoints := slices.ContainsFunc(r.schedules, func(schedule faultSchedule) bool {
		return slices.ContainsFunc(schedule.faults, func(f fault) bool { return f.hasBreakpoint })
	})
	for _, process := range r.listProcesses() {
		if process.Role != "host" || process.ProcessIndex != 1 {
			continue
		}
		directory := fmt.Sprintf("/proc/%d/cwd", process.PID)
		agentAddress := &net.UnixAddr{Name: path.Join(directory, agentSocket)}
		r.agentAddresses[process.Name] = agentAddress
		if !hasBreakpoints {
			r.reportError(os.Symlink(agentSocket, path.Join(directory, hypervisorSocket)))
			continue
		}
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path.Join(directory, hypervisorSocket)})
		if err != nil {
			r.t.Fatal(err)
		}
		listener.SetUnlinkOnClose(false)
		r.t.Cleanup(func() { listener.Close() })
		go func() {
			for caller, err := listener.AcceptUnix(); err == nil; caller, err = listener.AcceptUnix() {
				go r.proxyCall(process.Name, caller, agentAddress)
			}
		}()
	}
}

// proxyCall relays the one call of a hypervisor's connection. After an error it closes that connection, as a dead agent would.
func (r *run) proxyCall(host string, caller *net.UnixConn, agentAddress *net.UnixAddr) {
	defer caller.Close()
	request := &agentRequest{caller: caller}
	defer request.closeDescriptors()
	method, err := request.readMethod()
	if err != nil {
		return
	}
	held := r.breakpoint.Load()
	if held == nil || held.method != method || !r.breakpoint.CompareAndSwap(held, nil) {
		held = &breakpoint{}
	}
	waitForFault := func() {
		held.hosts <- host
		<-held.released
	}
	switch held.phase {
	case phaseRequest:
		waitForFault()
		request.callAgent(agentAddress, caller)
	case phaseLateRequest:
		waitForFault()
		caller.Close()
		<-held.released
		// The connection stays open, because the agent usually drops a call whose caller has left.
		request.callAgent(agentAddress, io.Discard)
	case phaseResponse:
		var response bytes.Buffer
		request.callAgent(agentAddress, &response)
		waitForFault()
		_, _ = response.WriteTo(caller)
	case phaseLostResponse:
		request.callAgent(agentAddress, io.Discard)
		waitForFault()
	default:
		request.callAgent(agentAddress, caller)
	}
}

// agentRequest keeps the bytes and the descriptors that it reads from caller.
type agentRequest struct {
	caller      *net.UnixConn
	data        []byte
	descriptors []int
}

func (request *agentRequest) Read(buffer []byte) (int, error) {
	control := make([]byte, syscall.CmsgSpace(4))
	count, controlCount, _, _, err := request.caller.ReadMsgUnix(buffer, control)
	if err != nil {
		return 0, err
	}
	request.data = append(request.data, buffer[:count]...)
	messages, err := syscall.ParseSocketControlMessage(control[:controlCount])
	if len(messages) > 0 {
		request.descriptors, err = syscall.ParseUnixRights(&messages[0])
	}
	return count, err
}

// readMethod reads the whole HTTP request, and returns the name of the called method.
func (request *agentRequest) readMethod() (string, error) {
	parsed, err := http.ReadRequest(bufio.NewReader(request))
	if err != nil {
		return "", err
	}
	_, err = io.Copy(io.Discard, parsed.Body)
	return path.Base(parsed.URL.Path), err
}

// callAgent sends the request, and copies the answer to response.
func (request *agentRequest) callAgent(address *net.UnixAddr, response io.Writer) {
	agent, err := net.DialUnix("unix", nil, address)
	if err != nil {
		return
	}
	defer agent.Close()
	_, _, err = agent.WriteMsgUnix(request.data[:1], syscall.UnixRights(request.descriptors...), nil)
	if err == nil {
		_, err = agent.Write(request.data[1:])
	}
	if err == nil {
		_, _ = io.Copy(response, agent)
	}
}

func (request *agentRequest) closeDescriptors() {
	for _, descriptor := range request.descriptors {
		syscall.Close(descriptor)
	}
}

// signalAgent signals only the agent's process of host, under running VMs.
func (r *run) signalAgent(host string, signal syscall.Signal) {
	if pid := r.getAgentPID(host); pid != 0 {
		r.reportError(syscall.Kill(pid, signal))
	} else {
		r.t.Errorf("the agent of %s has exited", host)
	}
}

func (r *run) getAgentPID(host string) int {
	for _, process := range r.listProcesses() {
		if process.Name == host && process.ProcessIndex == 0 {
			return process.PID
		}
	}
	return 0
}

func freezeAgent(r *run, _ *rand.Rand, record *faultRecord) func() {
	r.signalAgent(record.Node, syscall.SIGSTOP)
	return func() { r.signalAgent(record.Node, syscall.SIGCONT) }
}

func newAgentRestart(signal syscall.Signal) injectFunc {
	return func(r *run, random *rand.Rand, record *faultRecord) func() {
		r.signalAgent(record.Node, signal)
		return func() {
			r.retryUntilSuccess(func() error {
				if pid := r.getAgentPID(record.Node); pid != 0 {
					return fmt.Errorf("process %d of %s still runs after %q", pid, record.Node, signal)
				}
				return nil
			})
			r.replaceDisk(random, record)
			// The fault ends when the agent serves its hypervisor, whether or not it reaches a control node.
			r.requireSim("node", "start", record.Node, "--timeout", "100ms")
			r.retryUntilSuccess(func() error {
				agent, err := net.DialUnix("unix", nil, r.agentAddresses[record.Node])
				if err != nil {
					return err
				}
				return agent.Close()
			})
		}
	}
}

// newSlotRestart restarts the agent under the VM of a slot.
func newSlotRestart(disk string, getSlot func(*run) *slot) fault {
	restart := getFault(hostAgentRestart)
	restart.disk, restart.duration = disk, 200*time.Millisecond
	restart.prepare = func(r *run, _ *rand.Rand, record *faultRecord) { record.Node = *getSlot(r).lastHost.Load() }
	return restart
}

// newUnaidedRestart freezes the control nodes, so that a restarted agent has only disk when its guest sends.
func newUnaidedRestart(disk string) fault {
	freeze := getFault(controlPlaneFreeze)
	freeze.extend = func(r *run, random *rand.Rand, _ *faultRecord) {
		r.runFault(random, newSlotRestart(disk, (*run).getQuietestSlot))
		time.Sleep(300 * time.Millisecond)
	}
	return freeze
}
