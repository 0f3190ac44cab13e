package harness

import (
	"io"
	"net"
	"net/http"
	"strings"
)

// ServeTunnel answers a CONNECT request with the connection from dial, until either side closes.
func ServeTunnel(writer http.ResponseWriter, dial func() (net.Conn, error)) {
	upstream, err := dial()
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer upstream.Close()
	downstream, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	// Both copies end with the tunnel.
	go func() {
		defer downstream.Close()
		_, _ = io.Copy(downstream, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), upstream))
	}()
	_, _ = io.Copy(upstream, downstream)
}
