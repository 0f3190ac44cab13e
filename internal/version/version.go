// Package version reports the version of the running program.
package version

import "runtime/debug"

// override is set by the Makefile through the linker.
var override string

// Get returns the release version, or the module version that `go install` recorded.
func Get() string {
	if info, ok := debug.ReadBuildInfo(); ok && override == "" {
		return info.Main.Version
	}
	return override
}
