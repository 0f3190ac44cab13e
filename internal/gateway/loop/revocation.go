package loop

// NotifyRevocation stops the traffic to and from the named host, until it registers again.
// Its sessions wait as for a silent host.
func (loop *Loop) NotifyRevocation(name string) {
	loop.postTask(func() {
		if loop.revokedNames[name] {
			return
		}
		loop.revokedNames[name] = true
		for _, r := range loop.routes {
			r.hasRevokedName = loop.revokedNames[r.location.Host.Name]
		}
	})
}

func (loop *Loop) isHostRevoked(r *route) bool {
	return r.hasRevokedName && !loop.config.Gateway.IsHostEndpoint(r.location.Host.Endpoint)
}
