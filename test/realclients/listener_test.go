package realclients

import (
	"bufio"
	"testing"
	"time"
)

// The client sends nothing, so no packet of the session provokes the old host's redirect.
func TestClientThatOnlyReadsFollowsEachPath(t *testing.T) {
	requireSSH(t)
	t.Parallel()
	c, server := startSSHCluster(t)
	s := &stream{name: "ssh output", proofCount: 2}
	command := c.NewOvgateCommand("ssh", vmName, "-F", server.ClientConfigFile, "while sleep 0.6 && echo line; do :; done")
	output := bufio.NewScanner(requireResult(t, command.StdoutPipe))
	startCommand(t, command, []*stream{s}, func() error {
		for output.Scan() {
			s.Add(1)
		}
		return command.Wait()
	})
	waitForProof(t, s)
	for index, path := range locationPaths {
		enableOnly(c, path)
		// A delayed ACK must not reach the old host during the pause.
		time.Sleep(200 * time.Millisecond)
		migration := migrateToNextHost(c, index, getBlackout(0))
		waitForProof(t, s)
		if stall := s.GetLongestGap(migration.ResumeTime, time.Now()); stall > maxStall {
			t.Errorf("the output stalled for %s with only the %s, expected at most %s", stall, path, maxStall)
		}
	}
}
