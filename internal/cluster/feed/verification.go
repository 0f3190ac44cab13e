package feed

import (
	"io"
	"net/http"
)

// verifyingTransport checks the control node's certificate for each part of a response, because a
// connection can outlive the certificate's validity. The next call then dials again.
type verifyingTransport struct {
	transport  *http.Transport
	connection *connection
}

func (t verifyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.transport.RoundTrip(request)
	verifyConnection := t.transport.TLSClientConfig.VerifyConnection
	if err != nil || verifyConnection == nil {
		return response, err
	}
	body := verifyingBody{ReadCloser: response.Body, verifyPeer: func() error {
		err := verifyConnection(*response.TLS)
		if err != nil {
			t.connection.closeSocket()
		}
		return err
	}}
	if err := body.verifyPeer(); err != nil {
		body.Close()
		return nil, err
	}
	response.Body = body
	return response, nil
}

type verifyingBody struct {
	io.ReadCloser
	verifyPeer func() error
}

func (body verifyingBody) Read(buffer []byte) (int, error) {
	size, err := body.ReadCloser.Read(buffer)
	if peerErr := body.verifyPeer(); peerErr != nil {
		return 0, peerErr
	}
	return size, err
}
