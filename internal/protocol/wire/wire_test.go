package wire

import (
	"net/netip"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func FuzzDecodeLocation(f *testing.F) {
	seed, _ := proto.Marshal(EncodeLocation(model.Location{
		VM: model.VMID{1}, Epoch: 2, State: model.StateRunning, Host: model.Host{Name: "a", Endpoint: netip.MustParseAddrPort("192.0.2.1:6081")},
	}))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		message := &ovgatev1.Location{}
		if proto.Unmarshal(data, message) != nil {
			return
		}
		location, err := DecodeLocation(message)
		if err != nil {
			return
		}
		if again, err := DecodeLocation(EncodeLocation(location)); err != nil || again != location || !location.Supersedes(model.Location{}) {
			t.Errorf("location %v decodes again as %v with error %v", location, again, err)
		}
	})
}
