package libvirt

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func formatDomain(offerElement, namespace string) string {
	element := strings.NewReplacer("<offer>", `<ovgate:offer xmlns:ovgate="`+namespace+`">`, "</offer>", "</ovgate:offer>").Replace(offerElement)
	return `<domain id="3"><name>web</name><metadata>` + element + `</metadata><devices>
		<interface type="direct"><mac address="52:54:00:00:00:01"/><target dev="macvtap0"/></interface>
		<interface type="vhostuser"><mac address="52:54:00:00:00:02"/></interface>
	</devices></domain>`
}

func TestOnlyAnIntactOfferIsRead(t *testing.T) {
	offer := &ovgatev1.DomainOffer{Transfer: &ovgatev1.Transfer{Epoch: 2}, RunId: []byte("run")}
	element, err := encodeOffer(offer)
	if err != nil {
		t.Fatal(err)
	}
	for text, expected := range map[string]*ovgatev1.DomainOffer{
		formatDomain(element, metadataNamespace):             offer,
		formatDomain(element, "urn:another"):                 nil,
		formatDomain("<offer>!!</offer>", metadataNamespace): nil,
		formatDomain("", metadataNamespace):                  nil,
	} {
		parsed, err := parseDefinition(text)
		if decoded := parsed.decodeOffer(); err != nil || !proto.Equal(decoded, expected) {
			t.Errorf("the offer of %s is %v with error %v, expected %v", text, decoded, err, expected)
		}
	}
}

func TestErrorNamesInterfacesWithoutATAPDevice(t *testing.T) {
	parsed, err := parseDefinition(formatDomain("", metadataNamespace))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := parsed.findInterfaces(); err == nil || !strings.Contains(err.Error(), "[direct vhostuser], have no TAP device") {
		t.Errorf("the error is %v, expected one that names both types", err)
	}
}

func FuzzParseDefinition(f *testing.F) {
	element, err := encodeOffer(&ovgatev1.DomainOffer{Transfer: &ovgatev1.Transfer{Epoch: 2}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(formatDomain(element, metadataNamespace))
	f.Fuzz(func(t *testing.T, text string) {
		parsed, _ := parseDefinition(text)
		if offer := parsed.decodeOffer(); offer != nil && offer.Transfer.Epoch < 2 {
			t.Errorf("the offer has epoch %d, expected at least 2", offer.Transfer.Epoch)
		}
	})
}

func TestShortageOfDescriptorsIsNoMissingDevice(t *testing.T) {
	parsed, parseErr := parseDefinition(`<domain><devices><interface type="bridge"><mac address="52:54:00:12:34:56"/><target dev="absent0"/></interface></devices></domain>`)
	if _, err := parsed.findInterfaces(); parseErr != nil || err == nil || errors.Is(err, errDeviceLookup) {
		t.Fatalf("the errors for a missing device are %v and %v, expected only that it has no TAP device", parseErr, err)
	}
	var original syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max})); err != nil {
		t.Fatal(err)
	}
	_, err := parsed.findInterfaces()
	if restoreErr := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original); restoreErr != nil || !errors.Is(err, errDeviceLookup) {
		t.Errorf("the error without descriptors is %v, expected errDeviceLookup; restoring the limit: %v", err, restoreErr)
	}
}
