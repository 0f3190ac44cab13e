package wire

// Response headers of AdminService, by which a client selects a control node.
const (
	// UnheardCountHeader has the number of nodes that the answer depends on, and that the control node does not hear. It is absent for zero.
	UnheardCountHeader = "Ovgate-Unheard-Count"
	// RefusalHeader marks a request that was not processed. A streaming call has the HTTP status 200 even then.
	RefusalHeader = "Ovgate-Refused"
)
