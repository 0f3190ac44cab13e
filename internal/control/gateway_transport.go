package control

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	gatewayDialTimeout = 5 * time.Second
	// The connections to one gateway take 1/gatewayDescriptorDivisor of the descriptors, or minGatewayConnectionLimit if that is more.
	gatewayDescriptorDivisor  = 256
	minGatewayConnectionLimit = 8
)

// newGatewayTransport returns the transport for GatewayService. Calls beyond a gateway's connection limit wait in order.
func newGatewayTransport(options Options, tlsConfig *tls.Config, descriptorLimit int) *http.Transport {
	return &http.Transport{
		// http.Transport continues a dial after the end of its request.
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, gatewayDialTimeout)
			defer cancel()
			return options.DialContext(ctx, network, address)
		},
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: requestReadTimeout, DisableCompression: true,
		// Session listings are rare, and a pooled connection could belong to a dead incarnation.
		DisableKeepAlives: true,
		MaxConnsPerHost:   max(descriptorLimit/gatewayDescriptorDivisor, minGatewayConnectionLimit),
	}
}
