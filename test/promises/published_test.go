package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/miekg/dns"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

const (
	dnsPort = "10053"
	// publicDialTimeout allows for one retransmission of the SYN.
	publicDialTimeout = 2500 * time.Millisecond
	// resultUnanswered is a connect that timed out.
	resultUnanswered = "unanswered"
	// Only the longest interactive sessions reach urgentWriteNumber.
	urgentWriteNumber = 150
)

// plainConn is a client of a published service or of `ovgate forward`: the kernel's TCP, without keepalives.
type plainConn struct {
	*net.TCPConn
	writeMutex sync.Mutex
	writeCount int
	writeErr   error
}

// Write sends one byte of the connection as urgent data, which is part of the stream like any other.
func (c *plainConn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.writeCount++
	urgentCount := 0
	if c.writeCount == urgentWriteNumber {
		c.writeErr = controlSocket(c.TCPConn, func(descriptor int) (err error) {
			urgentCount, err = syscall.SendmsgN(descriptor, data[:1], nil, nil, syscall.MSG_OOB)
			return err
		})
		if c.writeErr != nil && !errors.Is(c.writeErr, syscall.EAGAIN) {
			return 0, c.writeErr
		}
	}
	count, c.writeErr = c.TCPConn.Write(data[urgentCount:])
	return urgentCount + count, c.writeErr
}

// Read reports a RST even if Write has consumed the socket's error, after which Linux returns EOF.
func (c *plainConn) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if errors.Is(err, io.EOF) {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		if errors.Is(c.writeErr, syscall.ECONNRESET) {
			err = c.writeErr
		}
	}
	return count, err
}

func (c *plainConn) Abort() {
	_ = c.SetLinger(0)
	_ = c.Close()
}

func getServiceName(vm string) string { return fmt.Sprintf("vm-%016x", getVMTag(vm)) }

func ignoreCode(err error, code connect.Code) error {
	if connect.CodeOf(err) == code {
		return nil
	}
	return err
}

// indexPublicAddresses returns when every gateway has registered its public address.
func (r *run) indexPublicAddresses() {
	r.publicGateways = map[string]string{}
	r.retryUntilSuccess(func() error {
		response, err := r.operator.Admin().ListGateways(r.t.Context(), &ovgatev1.ListGatewaysRequest{})
		for _, gateway := range response.GetGateways() {
			if gateway.PublicAddress != "" {
				r.publicGateways[gateway.PublicAddress] = gateway.Name
			}
		}
		if len(r.publicGateways) != r.gatewayCount {
			return errors.Join(err, fmt.Errorf("the public addresses are %v, expected %d", r.publicGateways, r.gatewayCount))
		}
		return nil
	})
}

// publishVM gives vm a service of its own, so that its successor at the same address is another service's backend.
func (r *run) publishVM(vm *virtualMachine) {
	name := getServiceName(vm.name)
	r.retryUntilSuccess(func() error {
		_, err := r.operator.Admin().CreateService(r.t.Context(), &ovgatev1.CreateServiceRequest{
			Service: &ovgatev1.Service{Name: name, Tenant: vm.tenant, Overlay: "main", Port: guestPort, Backends: []string{vm.name}},
		})
		return ignoreCode(err, connect.CodeAlreadyExists)
	})
	r.retryUntilSuccess(func() error {
		response, err := r.operator.Admin().PublishService(r.t.Context(), &ovgatev1.PublishServiceRequest{
			Name: name, Tenant: vm.tenant, Publication: &ovgatev1.Publication{HealthIntervalMs: 1000},
		})
		vm.publication = response.GetService().GetPublication()
		return err
	})
}

func (r *run) deleteService(vm *virtualMachine) {
	r.retryUntilSuccess(func() error {
		_, err := r.operator.Admin().DeleteService(r.t.Context(), &ovgatev1.DeleteServiceRequest{Name: getServiceName(vm.name), Tenant: vm.tenant})
		return ignoreCode(err, connect.CodeNotFound)
	})
}

// resolveService asks one broker's name server, and records the answer as an offer.
func (r *run) resolveService(broker string, vm *virtualMachine) (addresses []string) {
	record := offerRecord{Broker: broker, VM: vm.name, Request: span{Start: time.Now()}}
	query := new(dns.Msg).SetQuestion(dns.Fqdn(vm.publication.GetDnsName()), dns.TypeA)
	response, _, err := (&dns.Client{Timeout: time.Second}).Exchange(query, net.JoinHostPort(r.nodeAddresses[broker], dnsPort))
	if record.Request.End = time.Now(); err != nil {
		return nil
	}
	switch response.Rcode {
	case dns.RcodeSuccess:
	case dns.RcodeServerFailure:
		record.Code = string(client.CodeIngressUnavailable)
	case dns.RcodeNameError:
		record.Code = string(client.CodeNotFound)
	default:
		record.Code = dns.RcodeToString[response.Rcode]
	}
	for _, answer := range response.Answer {
		if address, ok := answer.(*dns.A); ok {
			addresses, record.Gateways = append(addresses, address.A.String()), append(record.Gateways, r.publicGateways[address.A.String()])
		}
	}
	addRecord(r.history, &r.history.Offers, record)
	return addresses
}

// runPublicClient connects to one address of each DNS answer, after cacheTime.
func (r *run) runPublicClient(ctx context.Context, random *rand.Rand, cacheTime time.Duration, drawPlan planFunc) {
	for ctx.Err() == nil {
		vm, start := r.drawVM(random), time.Now()
		addresses := r.resolveService(r.drawNode(random, "control"), vm)
		if len(addresses) == 0 {
			sleepFor(ctx, 200*time.Millisecond)
			continue
		}
		sleepFor(ctx, cacheTime)
		r.finishSession(ctx, r.runPublicSession(ctx, vm, addresses[random.IntN(len(addresses))], start, drawPlan(random)))
	}
}

// runPublicSession connects to the service of vm at address. start is the time of the DNS query.
func (r *run) runPublicSession(ctx context.Context, vm *virtualMachine, address string, start time.Time, plan sessionPlan) sessionRecord {
	record := r.newSessionRecord(vm.name, plan)
	record.IsPublished, record.Gateway = true, r.publicGateways[address]
	record.ConnectTime = time.Now()
	connection, err := (&net.Dialer{Timeout: publicDialTimeout, KeepAlive: -1}).Dial("tcp4", net.JoinHostPort(address, strconv.Itoa(int(vm.publication.PublicPort))))
	record.Dial = span{start, time.Now()}
	switch {
	case err == nil:
		record = runTraffic(ctx, record, &plainConn{TCPConn: connection.(*net.TCPConn)}, plan)
	case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, syscall.ECONNRESET):
		record.EndTime, record.Result, record.Detail = record.Dial.End, resultReset, err.Error()
	default:
		record.EndTime, record.Result, record.Detail = record.Dial.End, resultUnanswered, err.Error()
	}
	return record
}

// checkPublishedSession applies the rules to a client that sees only FIN and RST. A RST before the
// guest has read a byte is a refusal.
func (c *checker) checkPublishedSession(s sessionRecord) {
	attempt := span{s.ConnectTime, s.EndTime}
	losses := c.findFaults(s.Gateway, attempt, gatewayLosses...)
	_, isServed := c.guests[s.ID]
	for _, drain := range c.findFaults("", attempt, gatewayDrains...) {
		if drain.Inner.contains(span{s.ConnectTime, s.Dial.End}) {
			c.expect(rulePublicDrain, s.Gateway != drain.Node || !isServed, "%s; it connected during the drain %s", s, drain.Inner)
		}
	}
	// A gateway admits only within reportLimit of a control node's confirmation, which may be up to 1 s old when a fault begins.
	lacksConfirmation, recovery := false, attempt.shift(-reportLimit, 0)
	for _, fault := range slices.Concat(c.findFaults(s.Gateway, recovery, gatewayControlCut), c.findFaults("", recovery, append(slices.Clip(controlOutages), controlPlaneFreeze)...)) {
		lacksConfirmation = lacksConfirmation || s.EndTime.Sub(fault.Outer.Start) >= reportLimit-time.Second-deliveryAllowance
		if (fault.Kind == gatewayControlCut || fault.Kind == controlOutage) && fault.Inner.shift(reportLimit+deliveryAllowance, 0).contains(span{s.ConnectTime, s.Dial.End.Add(deliveryAllowance)}) {
			c.expect(ruleOutage, !isServed, "%s; %s", s, fault)
		}
	}
	if !isServed && (s.Result == resultReset || s.Result == resultUnanswered) {
		// A gateway needs one report interval to recover from a fault.
		period := attempt.shift(-reportLimit, 0)
		isExplained := len(c.findFaults(s.Gateway, period, append(slices.Clip(gatewayLosses), gatewayPeerCut)...)) > 0
		if s.Result == resultReset {
			isExplained = isExplained || lacksConfirmation || c.isRemovedBy(s.VM, s.EndTime) || len(c.findFaults(s.Gateway, period, gatewayDrains...)) > 0 ||
				len(c.findHostFaults(s.VM, period, hostFreeze, hostCut)) > 0
		}
		c.expect(rulePublicRefusal, isExplained, "%s; it connected at %s", s, attempt)
	} else {
		// A session that begins after a loss has ended belongs to the next incarnation.
		hasLoss := len(losses) > 0 && !s.ConnectTime.After(losses[len(losses)-1].Inner.End)
		isExplained := s.Result == resultEOF || s.Result == resultAborted ||
			(s.Result == resultReset && (hasLoss || c.isRemovedBy(s.VM, s.EndTime) || c.isResetRequested(s, s.EndTime)))
		c.expect(rulePublicSurvival, isExplained, "%s", s)
		c.checkUpgrades(s, isExplained)
	}
	if s.SentBytes == 0 {
		return // The connect failed.
	}
	c.checkStreams(s)
	c.checkEnds(s)
	c.checkStalls(s, losses)
	for _, loss := range losses {
		if s.Dial.End.Before(loss.Inner.Start) {
			c.checkResets(s, loss, rulePublicReset)
		} else if s.Dial.End.Before(loss.Inner.End) {
			c.expect(rulePublicReset, s.EndTime.Sub(s.Dial.End) <= resetLimit, "%s; it connected during the %s at %s", s, loss.Kind, loss.Inner)
		}
	}
}
