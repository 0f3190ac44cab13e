package public

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
)

func TestAdopterFindsTheServiceOfAClientOfTheSharedPort(t *testing.T) {
	server := &Server{namedServices: map[string]*publishedService{}}
	for _, tenant := range []string{"a", "b"} {
		applyRecord(server.namedServices, "web."+tenant, &ovgatev1.PublicationRecord{Tenant: tenant, Service: "web", Publication: &ovgatev1.Publication{}})
	}
	adopter := NewAdopter(server)
	for _, tenant := range []string{"a", "b", "deleted"} {
		if found, expected := adopter.findService(model.ServerNamePort, ServiceName{tenant, "web"}), server.namedServices["web."+tenant]; found != expected {
			t.Errorf("the service of tenant %s is %p, expected %p", tenant, found, expected)
		}
	}
}

// The other process has released the connection's SYN, so no log has it.
func TestSuspendedServerIsNotEmptyWithAnUnlistedHandshake(t *testing.T) {
	server := &Server{config: Config{GetTime: func() time.Duration { return time.Hour }}, address: netip.MustParseAddr("192.0.2.1")}
	server.replicator.config = &server.config
	server.handshakes = admission.NewNameController(admission.Config{HandshakeTimeout: time.Hour}, nil, nameRouter{server})
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptors[1])
	server.startHandshake(acceptedClient{descriptor: descriptors[0], client: netip.MustParseAddrPort("192.0.2.2:1"), publicPort: 443})
	if server.ForgetHandshakes() {
		t.Error("the server is empty during the handshake")
	}
	if server.handshakes.Close(); !server.ForgetHandshakes() {
		t.Error("the server is not empty after the connection's close")
	}
}

// The backup has only the first process's list, and the verdict on the second one comes a second later.
func TestBackupTakesOverFromAMachineThatIsLostWithTwoProcesses(t *testing.T) {
	const self, verdictTime = 1, time.Minute
	address := netip.MustParseAddr("192.0.2.2")
	registration := &ovgatev1.Registration{PublicAddress: address.String()}
	first, second := &mesh.Peer{Incarnation: 2, Registration: registration}, &mesh.Peer{Incarnation: 3, Registration: registration}
	protected := &protectedGateway{replica: replica{backups: []uint64{self}}, peer: first, address: address, updatedAt: verdictTime, isDead: true, resetter: &resetter{}}
	server := &Server{
		config:    Config{Mesh: &mesh.Mesh{}, Registration: &ovgatev1.Registration{Incarnation: self, PublicAddress: "192.0.2.1"}, ClientTimeout: time.Hour},
		protected: map[model.IncarnationID]*protectedGateway{first.Incarnation: protected},
	}
	server.applyAnnouncements([]arpMessage{{address: address, owner: newOwnerID(second.Incarnation)}}, []*mesh.Peer{second}, verdictTime)
	if addresses, _ := server.reviewProtected([]*mesh.Peer{second}, verdictTime); addresses[address] || !protected.resetter.hasSuccessor.Load() {
		t.Error("the backup takes the address or sends RSTs before the verdict on the second process")
	}
	if addresses, _ := server.reviewProtected(nil, verdictTime+time.Second); !addresses[address] || protected.resetter.hasSuccessor.Load() {
		t.Error("the backup leaves the address or the RSTs to the second process after its verdict")
	}
}

func TestSuspendedServerReleasesNoSYN(t *testing.T) {
	address, getTime := netip.MustParseAddr("127.0.0.1"), func() time.Duration { return time.Hour }
	listeners, err := newListenerSet(address, 1, time.Minute, getTime)
	if err != nil {
		t.Fatal(err)
	}
	defer listeners.poller.Close()
	// The kernel chooses the socket's port, and the set knows it as port 0.
	if err := listeners.openPort(0, getListenerFilter(false)); err != nil {
		t.Fatal(err)
	}
	server := &Server{config: Config{GetTime: getTime}, listeners: listeners, tasks: make(chan func())}
	go func() { (<-server.tasks)() }()
	if len(server.selectServedSYNs([]heldSYN{{}})) != 1 {
		t.Error("the server ignores a SYN for an open port")
	}
	if server.Suspend(t.Context()); len(server.selectServedSYNs([]heldSYN{{}})) != 0 {
		t.Error("the suspended server would release a SYN")
	}
}
