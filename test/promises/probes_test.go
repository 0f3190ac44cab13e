package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	callTimeout = 8 * time.Second
	// keyPeriod is how long a set of keys is written. Fresh keys keep calls with an unknown outcome
	// from accumulating in one key's history.
	keyPeriod      = 10 * time.Second
	keysPerPeriod  = 4
	registerTenant = "registers"

	operationCreate = "create"
	operationDelete = "delete"
	operationList   = "list"
	// These two apply to all keys.
	operationSave    = "save"
	operationRestore = "restore"

	resultOK      = "ok"
	resultUnknown = "unknown"
	resultUnsent  = "unsent"
)

// probeBroker asks one broker for tickets, with a token of tenant, for the VMs of every tenant.
func (r *run) probeBroker(ctx context.Context, random *rand.Rand, broker, tenant string, control harness.ControlClient) {
	for sleepFor(ctx, 250*time.Millisecond) {
		vm := r.slots[random.IntN(len(r.slots))].current.Load()
		record := offerRecord{Broker: broker, VM: vm.name, IsForeign: vm.tenant != tenant, Request: span{Start: time.Now()}}
		response, err := control.IssueTickets(ctx, &ovgatev1.IssueTicketsRequest{Target: vm.name, Port: guestPort})
		record.Request.End = time.Now()
		for _, offer := range response.GetOffers() {
			record.Gateways = append(record.Gateways, offer.Gateway)
		}
		if refusal, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) {
			record.Code = "no_failure_detail: " + refusal.Error()
			for _, detail := range refusal.Details() {
				value, _ := detail.Value()
				if failure, ok := value.(*ovgatev1.Failure); ok {
					record.Code = strings.ToLower(strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_"))
				}
			}
		}
		addRecord(r.history, &r.history.Offers, record)
	}
}

// watchEpochs lists the sessions and the VMs, one call after the other, and records each change of an epoch.
func (r *run) watchEpochs(ctx context.Context) {
	epochs := map[string]uint64{}
	observe := func(subject string, epoch uint64) {
		if previous, found := epochs[subject]; found && previous != epoch {
			addRecord(r.history, &r.history.Epochs, epochRecord{subject, time.Now(), previous, epoch})
		}
		epochs[subject] = epoch
	}
	for sleepFor(ctx, 150*time.Millisecond) {
		call, cancel := context.WithTimeout(ctx, time.Second)
		vms, _ := r.operator.Admin().ListVMs(call, &ovgatev1.ListVMsRequest{})
		sessions, _ := r.operator.Admin().ListSessions(call, &ovgatev1.ListSessionsRequest{})
		cancel()
		for _, vm := range vms.GetVms() {
			observe("VM "+vm.Id, vm.Epoch)
		}
		for _, session := range sessions.GetSessions() {
			// A session whose guest connection has closed has no route.
			if session.State == "open" && session.Host != "" {
				observe("session "+session.Id, session.Epoch)
			}
		}
	}
}

// watchScheduling shows whether a violation coincides with an overloaded machine.
func (r *run) watchScheduling(ctx context.Context) {
	const interval = 20 * time.Millisecond
	for start := time.Now(); sleepFor(ctx, interval); start = time.Now() {
		delay := span{start.Add(interval), time.Now()}
		r.history.MaxSchedulingDelay = max(r.history.MaxSchedulingDelay, delay.getDuration())
		if delay.getDuration() > minStall {
			addRecord(r.history, &r.history.LateTimers, delay)
		}
	}
}

func formatKey(period, index int) string { return fmt.Sprintf("key-%05d-%d", period, index) }

// runAPIClient creates, deletes and lists overlays at one control node. Each creation has a unique prefix.
func (r *run) runAPIClient(ctx context.Context, random *rand.Rand, control harness.ControlClient) {
	for sleepFor(ctx, drawDuration(random, 0, 200*time.Millisecond)) {
		period := int(time.Since(r.history.Run.Start) / keyPeriod)
		key := formatKey(period, random.IntN(keysPerPeriod))
		switch random.IntN(3) {
		case 0:
			value := r.lastValue.Add(1)
			r.callAPI(control, apiRecord{Operation: operationCreate, Key: key, Value: fmt.Sprintf("10.%d.%d.%d/32", value>>16&255, value>>8&255, value&255)})
		case 1:
			r.callAPI(control, apiRecord{Operation: operationDelete, Key: key})
		default:
			for listed := range r.callAPI(control, apiRecord{Operation: operationList}).Listing {
				if listed < formatKey(period-6, 0) {
					r.callAPI(control, apiRecord{Operation: operationDelete, Key: listed})
				}
			}
		}
	}
}

func (r *run) callAPI(control harness.ControlClient, record apiRecord) apiRecord {
	var isConnected atomic.Bool
	ctx, cancel := context.WithTimeout(r.t.Context(), callTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	var err error
	record.Call.Start = time.Now()
	switch record.Operation {
	case operationCreate:
		_, err = control.CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Tenant: registerTenant, Name: record.Key, Cidr: record.Value}})
	case operationDelete:
		_, err = control.DeleteOverlay(ctx, &ovgatev1.DeleteOverlayRequest{Tenant: registerTenant, Name: record.Key})
	case operationList:
		var response *ovgatev1.ListOverlaysResponse
		response, err = control.ListOverlays(ctx, &ovgatev1.ListOverlaysRequest{Tenant: registerTenant})
		record.Listing = map[string]string{}
		for _, overlay := range response.GetOverlays() {
			record.Listing[overlay.Name] = overlay.Cidr
		}
	}
	record.Call.End = time.Now()
	switch {
	case err == nil:
		record.Result = resultOK
	case !isConnected.Load():
		record.Result = resultUnsent
	case !connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		record.Result = resultUnknown
	default:
		record.Result = connect.CodeOf(err).String()
	}
	addRecord(r.history, &r.history.Calls, record)
	return record
}
