package statefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// Replay records are valid only for the directly following agent. So their file names the state file's
// inode and ctime, which an agent of any version replaces, and which no copy of the directory has.
// A file system snapshot keeps both, so the agent that takes the records also notes their ctime outside the directory.

const replaysFileName = "replays"

type fileVersion struct {
	inode    uint64
	changeNs int64
}

func newFileVersion(status *unix.Stat_t) fileVersion {
	return fileVersion{status.Ino, status.Ctim.Nano()}
}

// recordFinalVersion takes nil after a failed write. The path may already belong to the next agent's file.
func (file *File) recordFinalVersion(written *os.File) {
	var status unix.Stat_t
	if written != nil && unix.Fstat(int(written.Fd()), &status) == nil {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		file.finalVersion = newFileVersion(&status)
	}
}

func (file *File) getReplaysPath() string {
	return filepath.Join(filepath.Dir(file.path), replaysFileName)
}

// SaveReplays follows the end of Run.
func (file *File) SaveReplays(vms []*ovgatev1.FinalReplays) error {
	file.mutex.Lock()
	version := file.finalVersion
	file.mutex.Unlock()
	if version == (fileVersion{}) {
		return fmt.Errorf("the last write of %s has failed", file.path)
	}
	data, err := proto.Marshal(&ovgatev1.SavedReplays{StateInode: version.inode, StateChangeNs: version.changeNs, Vms: vms})
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(file.getReplaysPath(), data, 0o600)
}

// TakeReplays precedes Run. It returns the argument of the previous agent's SaveReplays, and removes it from the disk.
func (file *File) TakeReplays() ([]*ovgatev1.FinalReplays, error) {
	path := file.getReplaysPath()
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var saved ovgatev1.SavedReplays
	var status unix.Stat_t
	if err := errors.Join(err, atomicfile.Remove(path), proto.Unmarshal(data, &saved), unix.Stat(file.path, &status)); err != nil {
		return nil, fmt.Errorf("take %s: %w", path, err)
	}
	if newFileVersion(&status) != (fileVersion{saved.StateInode, saved.StateChangeNs}) {
		return nil, fmt.Errorf("%s may be outdated, because %s has been replaced or copied since", path, file.path)
	}
	if err := file.markReplaysUsed(saved.StateChangeNs); err != nil {
		return nil, fmt.Errorf("take %s: %w", path, err)
	}
	return saved.Vms, nil
}

// markReplaysUsed fails if an agent has taken the records of a state file with the ctime changeNs, or later ones.
func (file *File) markReplaysUsed(changeNs int64) error {
	path := file.UsedReplaysPath
	if path == "" {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if usedNs, err := strconv.ParseInt(string(content), 10, 64); err == nil && changeNs <= usedNs {
		return fmt.Errorf("data-dir has gone back to an earlier state, according to %s", path)
	}
	return atomicfile.WriteBytes(path, strconv.AppendInt(nil, changeNs, 10), 0o600)
}
