package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

const maxProxyResponseSize = 64 << 10

// proxyRefusal is a failure that lasts until the proxy's rules or the client's settings change.
type proxyRefusal struct{ error }

// proxyDialError means that the proxy has accepted no connection.
type proxyDialError struct{ error }

func (err proxyDialError) Unwrap() error { return err.error }

// getDialCause returns the Cause for an error of dialServer.
func getDialCause(err error) Cause {
	if _, ok := errors.AsType[proxyRefusal](err); ok {
		return CauseProxyRefused
	}
	return ""
}

// IsProxyRefusal reports whether err's chain has an *Error with CauseProxyRefused. A retry cannot
// succeed, and one with a wrong password can lock the user's account.
func IsProxyRefusal(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Cause == CauseProxyRefused
}

// getProxy returns the proxy for address, or nil for a direct connection.
func (options Options) getProxy(address string) (*url.URL, error) {
	return options.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
}

// dialServer returns a connection on which the TLS handshake may start. waitForHandshakeTurn may be nil.
func (options Options) dialServer(ctx context.Context, address string, waitForHandshakeTurn turnFunction) (net.Conn, error) {
	return options.dialServerWithExtension(ctx, address, 0, waitForHandshakeTurn)
}

// dialServerWithExtension adds extension to the timeout.
func (options Options) dialServerWithExtension(ctx context.Context, address string, extension time.Duration, waitForHandshakeTurn turnFunction) (net.Conn, error) {
	dialCtx, cancel := context.WithTimeout(ctx, attemptTimeout+extension+options.pacer.getLag())
	defer cancel()
	start := readClock()
	socket, err := options.dialTCP(dialCtx, address)
	if err == nil {
		options.pacer.recordHandshake(address, socket, readClock()-start)
	}
	if err != nil || waitForHandshakeTurn == nil {
		return socket, err
	}
	if err := waitForHandshakeTurn(ctx); err != nil {
		if options, ok := socket.(tcpOptions); ok {
			_ = options.SetLinger(0) // One RST replaces a FIN, its retransmissions and the last ACK. It fails only if the socket is closed.
		}
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// dialTCP connects to address, through a CONNECT tunnel if a proxy applies.
func (options Options) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	proxy, err := options.getProxy(address)
	if err != nil {
		return nil, fmt.Errorf("select proxy for %s: %w", address, err)
	}
	if proxy == nil {
		return options.DialContext(ctx, "tcp", address)
	}
	if proxy.Scheme != "http" {
		return nil, proxyRefusal{fmt.Errorf("proxy %s has scheme %q, expected http", proxy.Host, proxy.Scheme)}
	}
	conn, err := options.DialContext(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")))
	if err != nil {
		return nil, proxyDialError{fmt.Errorf("proxy %s: %w", proxy.Host, err)}
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err = requestTunnel(conn, proxy, address)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("proxy %s: CONNECT %s: %w", proxy.Host, address, err)
	}
	return conn, nil
}

func requestTunnel(conn net.Conn, proxy *url.URL, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// The buffered reader cannot take bytes of the tunnel, because a TLS server never speaks first.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyResponseSize)), request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if response.StatusCode/100 == 2 {
		return nil
	}
	err = fmt.Errorf("status %q", response.Status)
	switch response.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusProxyAuthRequired:
		return proxyRefusal{err}
	}
	return err
}
