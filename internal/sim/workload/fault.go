package workload

// FaultType selects a Fault's action and parameters.
type FaultType string

// The fault types.
const (
	FaultGatewayKill             FaultType = "gateway_kill"
	FaultGatewayMachineLoss      FaultType = "gateway_machine_loss"
	FaultGatewayFreeze           FaultType = "gateway_freeze"
	FaultGatewayDrain            FaultType = "gateway_drain"
	FaultGatewayControlPartition FaultType = "gateway_control_partition"
	FaultControlPlaneOutage      FaultType = "control_plane_outage"
	FaultOldHostLoss             FaultType = "old_host_loss"
	FaultVMDeleteReuse           FaultType = "vm_delete_reuse"
	FaultNetworkChange           FaultType = "network_change"
	FaultConnectionBurst         FaultType = "connection_burst"
	FaultGatewayTransferDrain    FaultType = "gateway_transfer_drain"
	FaultGatewayRebalance        FaultType = "gateway_rebalance"
	FaultGatewayTerminate        FaultType = "gateway_terminate"
	FaultGatewayRollingReboot    FaultType = "gateway_rolling_reboot"
	FaultClientAddressChange     FaultType = "client_address_change"
	FaultClientConnectionReset   FaultType = "client_connection_reset"
)

// OutageMode says how the control nodes become unavailable.
type OutageMode string

// The outage modes.
const (
	OutageKill      OutageMode = "kill"
	OutagePartition OutageMode = "partition"
)

// NewOwner says who receives the address of a deleted VM.
type NewOwner string

// The new owners.
const (
	OwnerSameOverlay NewOwner = "same_overlay"
	OwnerOtherTenant NewOwner = "other_tenant"
)

// Placement selects the host of the VM that reuses an address.
type Placement string

// The placements.
const (
	PlacementSameHost     Placement = "same_host"
	PlacementPreviousHost Placement = "previous_host"
	PlacementRandom       Placement = "random"
)

// Fault is a scheduled fault. Only the parameters of its Type are set.
type Fault struct {
	AtS                float64      `yaml:"at_s" required:"true"`
	Type               FaultType    `yaml:"type" required:"true"`
	Gateway            int          `yaml:"gateway"`
	RestartAfterS      *float64     `yaml:"restart_after_s"` // The node stays down if nil.
	DurationS          float64      `yaml:"duration_s"`
	Mode               OutageMode   `yaml:"mode"`
	DelayAfterResumeMs Distribution `yaml:"delay_after_resume_ms"`
	VMCount            int          `yaml:"vm_count"`
	NewOwner           NewOwner     `yaml:"new_owner"`
	Placement          Placement    `yaml:"placement"`
	ReuseDelayMs       Distribution `yaml:"reuse_delay_ms"`
	Kind               string       `yaml:"kind"`
	SessionCount       int          `yaml:"session_count"`
	LifetimeS          Distribution `yaml:"lifetime_s"` // The kind's lifetime if absent.
	Fraction           Fraction     `yaml:"fraction"`   // Of the open sessions.
	NetworkChange      `yaml:",inline"`
}

// InterruptsClients reports whether the fault acts on the clients' sockets.
func (fault Fault) InterruptsClients() bool {
	return fault.Type == FaultClientAddressChange || fault.Type == FaultClientConnectionReset
}

// NetworkChange holds the Network fields that a network_change fault overrides.
type NetworkChange struct {
	OneWayDelayMs     *float64  `yaml:"one_way_delay_ms"`
	JitterMs          *float64  `yaml:"jitter_ms"`
	LossFraction      *Fraction `yaml:"loss_fraction"`
	DuplicateFraction *Fraction `yaml:"duplicate_fraction"`
	ReorderFraction   *Fraction `yaml:"reorder_fraction"`
	ReorderDelayMs    *float64  `yaml:"reorder_delay_ms"`
	MTUBytes          *int      `yaml:"mtu_bytes"`
}

// Apply returns network with the overridden fields replaced.
func (change NetworkChange) Apply(network Network) Network {
	overrideField(&network.OneWayDelayMs, change.OneWayDelayMs)
	overrideField(&network.JitterMs, change.JitterMs)
	overrideField(&network.LossFraction, change.LossFraction)
	overrideField(&network.DuplicateFraction, change.DuplicateFraction)
	overrideField(&network.ReorderFraction, change.ReorderFraction)
	overrideField(&network.ReorderDelayMs, change.ReorderDelayMs)
	overrideField(&network.MTUBytes, change.MTUBytes)
	return network
}

func overrideField[T int | float64](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// faultParameters lists the fields that each fault type takes besides at_s and type.
var faultParameters = map[FaultType]struct{ required, optional []string }{
	FaultGatewayKill:             {[]string{"gateway"}, []string{"restart_after_s"}},
	FaultGatewayMachineLoss:      {[]string{"gateway"}, []string{"restart_after_s"}},
	FaultGatewayFreeze:           {[]string{"gateway", "duration_s"}, nil},
	FaultGatewayDrain:            {[]string{"gateway"}, nil},
	FaultGatewayControlPartition: {[]string{"gateway", "duration_s"}, nil},
	FaultControlPlaneOutage:      {[]string{"mode", "duration_s"}, nil},
	FaultOldHostLoss:             {nil, []string{"delay_after_resume_ms", "restart_after_s"}},
	FaultVMDeleteReuse:           {[]string{"vm_count", "new_owner", "placement"}, []string{"reuse_delay_ms"}},
	FaultConnectionBurst:         {[]string{"kind", "session_count", "duration_s"}, []string{"lifetime_s"}},
	FaultGatewayTransferDrain:    {[]string{"gateway"}, []string{"duration_s"}},
	FaultGatewayRebalance:        {nil, nil},
	FaultGatewayTerminate:        {[]string{"gateway"}, []string{"restart_after_s"}},
	FaultGatewayRollingReboot:    {[]string{"restart_after_s"}, nil},
	FaultClientAddressChange:     {[]string{"fraction"}, nil},
	FaultClientConnectionReset:   {[]string{"fraction"}, nil},
	FaultNetworkChange: {[]string{"duration_s"}, []string{
		"one_way_delay_ms", "jitter_ms", "loss_fraction", "duplicate_fraction", "reorder_fraction", "reorder_delay_ms", "mtu_bytes",
	}},
}
