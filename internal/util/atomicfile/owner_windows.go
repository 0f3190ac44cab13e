package atomicfile

import (
	"io/fs"
	"os"
)

// copyOwner leaves file the access rights that it has inherited from its directory.
func copyOwner(*os.File, fs.FileInfo) error { return nil }
