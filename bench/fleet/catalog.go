package fleet

var scenarios = map[string]Scenario{
	"announcement_backlog": {Sizes{"hosts": 150, "vms": 40000, "migrations_per_minute": 20000, "cut_seconds": 60}, measureAnnouncementBacklog},
	"control_restart":      {Sizes{"hosts": 1200, "tenants": 6000, "vms": 400000, "attached_vms": 400000, "restarts": 2, "gateways": 15}, measureControlRestart},
	"gateway_wave":         {Sizes{"hosts": 150, "vms": 40000, "migrations_per_minute": 20000, "gateways": 48}, measureGatewayWave},
	"host_churn":           {Sizes{"hosts": 12000, "gateways": 4, "reboots_per_second": 7}, measureHostChurn},
	"named_services":       {Sizes{"hosts": 120, "tenants": 200, "vms_per_tenant": 10, "gateways": 3, "services": 20000}, measureNamedServices},
	"published_services":   {Sizes{"hosts": 120, "tenants": 200, "vms_per_tenant": 10, "gateways": 3, "services": 20000}, measurePublishedServices},
	"reconnect_storm":      {Sizes{"hosts": 300, "vms": 1200, "gateways": 9, "sessions": 18000}, measureReconnectStorm},
	"slow_control_disk":    {Sizes{"hosts": 60, "tenants": 10, "vms": 6000, "attached_vms": 6000, "migrations_per_minute": 2000, "sync_delay_ms": 800}, measureSlowControlDisk},
	"unreachable_vms":      {Sizes{"hosts": 60, "vms": 300, "gateways": 6, "clients": 2500, "control_cores": 1}, measureUnreachableVMs},
	"zone_loss":            {Sizes{"hosts": 300, "vms": 1200, "gateways": 9, "sessions": 18000}, measureZoneLoss},
}
