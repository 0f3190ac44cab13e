package frame

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestCookieBindsItsEndpointAndKey(t *testing.T) {
	key, otherKey := NewCookieKey(), NewCookieKey()
	endpoint := netip.MustParseAddrPort("192.0.2.1:40000")
	cookie := key.IssueCookie(endpoint)
	if cookie.Endpoint() != endpoint || !key.VerifyCookie(cookie) || otherKey.VerifyCookie(cookie) {
		t.Fatalf("cookie is %x, expected one for %s that only its key accepts", cookie, endpoint)
	}
	for index := range cookie {
		changed := cookie
		changed[index]++
		if key.VerifyCookie(changed) {
			t.Errorf("the cookie is valid after a change at index %d", index)
		}
	}
}

func TestSubscribedIntervalFollowsTheClientTimeout(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{
		0: HeartbeatInterval, 59 * time.Second: HeartbeatInterval, time.Minute: 3 * time.Second, 10 * time.Minute: 30 * time.Second, time.Hour: 30 * time.Second,
	} {
		if actual := GetSubscribedInterval(timeout); actual != expected {
			t.Errorf("interval for a client timeout of %v is %v, expected %v", timeout, actual, expected)
		}
	}
}

func FuzzSubscriptionAndStreamQuery(f *testing.F) {
	answer, _ := EncodeVerdictAnswer(&ovgatev1.VerdictAnswer{Incarnation: 7})
	f.Add(AppendSubscribe(nil, Cookie{1}, time.Minute)[HeaderSize:])
	f.Add(AppendHeartbeatDatagram(nil, Cookie{1}, DatagramInterval))
	f.Add(AppendHeartbeatDatagram(nil, Cookie{2}, DatagramInterval))
	f.Add(EncodeStreamQuery(7))
	f.Add(EncodeStreamAnswer(answer))
	f.Fuzz(func(t *testing.T, input []byte) {
		if cookie, interval, err := ParseSubscribe(input); err == nil && !bytes.Equal(AppendSubscribe(nil, cookie, interval)[HeaderSize:], input) {
			t.Fatalf("subscribe payload %x does not survive a round trip", input)
		}
		if interval, ok := ParseHeartbeatDatagram(input, Cookie{1}); ok && !bytes.Equal(AppendHeartbeatDatagram(nil, Cookie{1}, interval), input) {
			t.Fatalf("heartbeat %x does not survive a round trip", input)
		}
		incarnation, isQuery := ParseStreamQuery(input)
		if isQuery && !bytes.Equal(EncodeStreamQuery(incarnation), input) {
			t.Fatalf("query %x does not survive a round trip", input)
		}
		if _, err := ReadStreamAnswer(bytes.NewReader(input)); err == nil && isQuery {
			t.Fatalf("%x is both a query and an answer", input)
		}
	})
}
