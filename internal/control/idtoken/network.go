package idtoken

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"syscall"
	"time"
)

// A tenant chooses its provider's URLs and what their names resolve to. So the check that decides is on
// the address of each connection.

const (
	// fetchTimeout leaves a client time to get the answer before it tries another broker.
	fetchTimeout    = 4 * time.Second
	maxDocumentSize = 256 << 10
	maxIssuerLength = 512
)

var errInternalAddress = errors.New("its address is internal, and only an operator can name such an issuer")

// specialPrefixes are not globally reachable, or can embed an address that is not. netip knows the others.
var specialPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("198.51.100.0/24"),
	netip.MustParsePrefix("203.0.113.0/24"), netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("2001::/23"), netip.MustParsePrefix("2001:db8::/32"), netip.MustParsePrefix("2002::/16"),
}

var globalIPv6Prefix = netip.MustParsePrefix("2000::/3")

func isPublic(address netip.Addr) bool {
	address = address.Unmap()
	return address.IsGlobalUnicast() && !address.IsPrivate() && (address.Is4() || globalIPv6Prefix.Contains(address)) &&
		!slices.ContainsFunc(specialPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// checkEndpoint allows internalEndpoints, and HTTPS to public addresses. Plain HTTP is for loopback only.
func checkEndpoint(scheme string, endpoint netip.AddrPort, internalEndpoints []string) error {
	switch address := endpoint.Addr().Unmap(); {
	case !isPublic(address) && !slices.Contains(internalEndpoints, netip.AddrPortFrom(address, endpoint.Port()).String()):
		return errInternalAddress
	case scheme != "https" && !address.IsLoopback():
		return errors.New("its scheme is not https")
	}
	return nil
}

// CheckIssuer fails unless issuer has the form of an issuer's URL.
func CheckIssuer(issuer string) (*url.URL, error) {
	parsed, err := url.Parse(issuer)
	if err != nil || len(issuer) > maxIssuerLength || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Hostname() == "" ||
		parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("issuer is %.80q, expected https://HOST[:PORT][/PATH] with at most %d bytes", issuer, maxIssuerLength)
	}
	return parsed, nil
}

// ListInternalEndpoints returns the endpoints of issuer that are not public.
func ListInternalEndpoints(ctx context.Context, issuer *url.URL) (endpoints []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", issuer.Hostname())
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", cmp.Or(issuer.Port(), issuer.Scheme))
	for _, address := range addresses {
		if !isPublic(address) {
			endpoints = append(endpoints, netip.AddrPortFrom(address.Unmap(), uint16(port)).String())
		}
	}
	return endpoints, err
}

// fetchJSON follows no redirect and uses no proxy. Its errors have nothing of the response's body.
func fetchJSON[Document any](ctx context.Context, location string, internalEndpoints []string) (document Document, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return document, fmt.Errorf("%.200q is not a URL", location)
	}
	dialer := &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		endpoint, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return checkEndpoint(request.URL.Scheme, endpoint, internalEndpoints)
	}}
	transport := &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, TLSHandshakeTimeout: fetchTimeout, MaxResponseHeaderBytes: 64 << 10}
	response, err := transport.RoundTrip(request)
	// These two errors would show a tenant the operator's internal names and addresses.
	if _, isUnresolved := errors.AsType[*net.DNSError](err); isUnresolved || errors.Is(err, errInternalAddress) {
		return document, fmt.Errorf("get %.200q: its host has no public address, and only an operator can name an internal issuer", location)
	}
	if operationError, ok := errors.AsType[*net.OpError](err); ok {
		err = operationError.Err
	}
	if err != nil {
		return document, fmt.Errorf("get %.200q: %w", location, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return document, fmt.Errorf("get %.200q: the status is %d, expected 200", location, response.StatusCode)
	}
	if json.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(&document) != nil {
		return document, fmt.Errorf("get %.200q: the body is not the expected JSON document of at most %d bytes", location, maxDocumentSize)
	}
	return document, nil
}
