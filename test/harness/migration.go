package harness

import (
	"encoding/json"
	"time"
)

// Migration is the output of `ovgate-sim vm migrate`.
type Migration struct {
	Host       string    `json:"host"`
	PauseTime  time.Time `json:"pause_time"`
	ResumeTime time.Time `json:"resume_time"`
}

// Migrate runs `ovgate-sim vm migrate`, which returns after the resume. Any goroutine may call it.
func (c *Cluster) Migrate(vm string, blackout time.Duration, flags ...string) (migration Migration, err error) {
	output, err := Run(c.NewSimCommand(append([]string{"vm", "migrate", vm, "--blackout", blackout.String(), "--output", "json"}, flags...)...))
	if err == nil {
		err = json.Unmarshal([]byte(output), &migration)
	}
	return migration, err
}

// RequireMigration is Migrate for a migration that must succeed.
func (c *Cluster) RequireMigration(vm string, blackout time.Duration, flags ...string) Migration {
	c.t.Helper()
	migration, err := c.Migrate(vm, blackout, flags...)
	if err != nil {
		c.t.Fatal(err)
	}
	return migration
}
