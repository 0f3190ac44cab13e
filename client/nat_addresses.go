package client

// minStreamSampleCount keeps a NAT that picks an address for each socket from passing for one that has changed its address.
const minStreamSampleCount = 3

// addressSamples summarizes the source addresses that a gateway has reported since the client's last outage.
type addressSamples struct {
	first       string
	isMixed     bool
	streamCount int
}

func (samples *addressSamples) addSample(address string, transport queryTransport) {
	if samples.first == "" {
		samples.first = address
	}
	samples.isMixed = samples.isMixed || address != samples.first
	if transport == transportStream {
		samples.streamCount++
	}
}

// isUniform reports whether every new socket has had the same address, including enough TCP sockets.
func (samples addressSamples) isUniform() bool {
	return !samples.isMixed && samples.streamCount >= minStreamSampleCount
}
