package controlplane

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func TestRebalancingNamesAGatewayWithoutReports(t *testing.T) {
	test := startWebTest(t)
	test.RunSim("fault", "partition", "gateway-1", "controls")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		output, err := harness.Run(test.NewOvgateCommand("gateway", "rebalance", "--dry-run", "--output=json"))
		if err == nil && !strings.Contains(output, "gateway gateway-1 does not report") {
			return fmt.Errorf("the output is %q, expected gateway-1 as an obstacle", output)
		}
		return err
	})
}
