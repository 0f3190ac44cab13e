package fleet

var scenarios = map[string]Scenario{
	"announcement_backlog": {Sizes{"hosts": 150, "vms": 40000, "migrations_per_minute": 20000, "cut_seconds": 60}, measureAnnouncementBacklog},
	"gateway_wave":         {Sizes{"hosts": 150, "vms": 40000, "migrations_per_minute": 20000, "gateways": 48}, measureGatewayWave},
	"host_churn":           {Sizes{"hosts": 12000, "gateways": 4, "reboots_per_second": 7}, measureHostChurn},
}
