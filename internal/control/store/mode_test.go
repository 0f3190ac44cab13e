package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// Restore writes the directory in the same way.
func TestCreatedParentOfTheDataDirectoryIsAccessible(t *testing.T) {
	t.Parallel()
	config, parent := storetest.NewConfigs(t, 1)[0], filepath.Join(t.TempDir(), "ovgate")
	config.DataDirectory = filepath.Join(parent, "control")
	requireSuccess(t, store.Create(t.Context(), config))
	for path, expected := range map[string]os.FileMode{parent: 0o755, config.DataDirectory: 0o700} {
		info, err := os.Stat(path)
		requireSuccess(t, err)
		if mode := info.Mode().Perm(); mode != expected {
			t.Errorf("%s has mode %o, expected %o", path, mode, expected)
		}
	}
}
