package store_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestRootCreatesTheStoreForTheOwnerOfItsParent(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const userID = 64123
	config, parent := storetest.NewConfigs(t, 1)[0], t.TempDir()
	config.DataDirectory = filepath.Join(parent, "store")
	requireSuccess(t, os.Chown(parent, userID, userID))
	requireSuccess(t, store.Create(t.Context(), config))
	requireSuccess(t, filepath.Walk(config.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != userID {
			t.Errorf("%s does not belong to user %d", path, userID)
		}
		return err
	}))
}
