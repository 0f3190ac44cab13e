package qemu

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	hostagent "github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/harness"
)

// TestFormerHostCannotTakeADomain lets the source of a migration attach the VM at the epoch of an abort.
func TestFormerHostCannotTakeADomain(t *testing.T) {
	t.Parallel()
	s := startLibvirtScenario(t)
	arrivalEpoch := s.waitForOffer(t)
	s.migrateDomain(t, "--live")
	s.waitForRevocation(t, arrivalEpoch)
	s.runScript(t, s.other.namespace, `ip tuntap add port0 mode tap vnet_hdr; ip link set port0 up`)
	id, err := model.ParseVMID(s.vmID)
	requireNoError(t, err)
	vm := hostagent.VM{ID: id, VNI: 5001, Address: netip.MustParseAddr(guestAddress)}
	for _, epoch := range []uint64{arrivalEpoch + 1, s.getVM(t).Epoch + 1} {
		_, err := hostagent.NewClient(s.other.getPath(".sock")).Attach(t.Context(), vm, model.Epoch(epoch), hostagent.TAPPort{Name: "port0"})
		if !errors.Is(err, hostagent.ErrConflict) {
			t.Fatalf("the attachment at epoch %d returned %v, expected a conflict; the directory has %+v", epoch, err, s.getVM(t))
		}
	}
	s.session.waitForEcho(t, time.Now())
	s.migrateDomain(t, "--live")
	s.session.waitForEcho(t, time.Now())
	s.requireOwner(t, s.current.host)
}

func (s *libvirtScenario) waitForRevocation(t *testing.T, arrivalEpoch uint64) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if vm := s.getVM(t); vm.Epoch <= arrivalEpoch {
			time.Sleep(time.Second) // The agent waits for 30 s, and each listing starts a process.
			return fmt.Errorf("the directory has %+v, expected an epoch above %d", vm, arrivalEpoch)
		}
		return nil
	})
}

// TestRevokedOfferWithoutSourceAgent migrates a domain with the previous host's definition while the source's agent and the control plane are down.
func TestRevokedOfferWithoutSourceAgent(t *testing.T) {
	t.Parallel()
	s := startLibvirtScenario(t)
	arrivalEpoch := s.waitForOffer(t)
	path := s.current.writeXML(t, s.current.runVirsh(t, "dumpxml", "--migratable", domainName))
	s.migrateDomain(t, "--live", "--xml", path)
	s.waitForRevocation(t, arrivalEpoch)
	killProcess(t, s.current.agentPID)
	killProcess(t, s.controlPID)
	s.migrateDomain(t, "--live", "--xml", path)
	start := time.Now()
	s.session.waitForEcho(t, start)
	t.Logf("echo %s after the migration", time.Since(start).Round(time.Millisecond))
	s.startControl(t)
	s.current.waitForListing(t, "running")
}
