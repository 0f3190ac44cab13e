package load

import (
	"fmt"
	"io"
	"net"

	"github.com/ovgate/ovgate/client"
)

// Connect is the counterpart of `ovgate connect` for a TLS listener at address.
func Connect(configFile, address string, input io.Reader, output io.Writer) error {
	d, err := newDialer(configFile, client.Options{})
	if err != nil {
		return err
	}
	return d.relayOverTLS(address, input, output)
}

// Forward is the counterpart of `ovgate forward`, and writes the same first line to output.
func Forward(configFile, address string, output io.Writer) error {
	d, err := newDialer(configFile, client.Options{})
	if err != nil {
		return err
	}
	listener, err := listenTCP("127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "listening on", listener.Addr())
	return acceptConnections(listener, func(local net.Conn) error { return d.relayOverTLS(address, local, local) })
}

// relayOverTLS returns when either direction ends.
func (d *dialer) relayOverTLS(address string, input io.Reader, output io.Writer) error {
	remote, err := d.openSession(Endpoint{Transport: TransportTLS, Address: address})
	if err != nil {
		return err
	}
	defer remote.Close()
	results := make(chan error, 2)
	copyStream := func(writer io.Writer, reader io.Reader) {
		// The wrappers make CopyBuffer use the large buffer.
		_, err := io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{reader}, make([]byte, chunkBytes))
		results <- err
	}
	go copyStream(remote, input)
	go copyStream(output, remote)
	return <-results
}
