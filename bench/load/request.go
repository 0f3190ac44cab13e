package load

import (
	"context"
	"fmt"
	"io"
	"net"
)

// dialOnce makes a single attempt, without the client's retries. The result's Close is orderly.
func (d *dialer) dialOnce(endpoint Endpoint) (net.Conn, error) {
	if endpoint.Transport == TransportTCP {
		return (&net.Dialer{KeepAlive: -1}).Dial("tcp4", endpoint.Address)
	}
	return d.client.DialOnce(context.Background(), endpoint.Target)
}

// exchangeRequest is the client of serveRequest.
func (d *dialer) exchangeRequest(endpoint Endpoint, offset payload) error {
	connection, err := d.dialOnce(endpoint)
	if err != nil {
		return err
	}
	defer connection.Close()
	var greeting payload
	buffer := make([]byte, MessageBytes)
	if err := greeting.readMessage(connection, buffer); err != nil {
		return err
	}
	if err := exchangeMessage(connection, &offset, buffer); err != nil {
		return err
	}
	surplus, err := io.ReadAll(connection)
	if len(surplus) > 0 {
		return fmt.Errorf("%w: %d bytes follow the reply", errWrongBytes, len(surplus))
	}
	return err
}
