package redirect

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// RangeRecord is the path of a file with the prefixes that an agent last redirected. It exists while
// that agent follows libvirt, and tells libvirt's hook what the agent's configuration file may not.
type RangeRecord string

// NewRangeRecord returns the record in an agent's data directory.
func NewRangeRecord(dataDirectory string) RangeRecord {
	return RangeRecord(filepath.Join(dataDirectory, "libvirt-ranges.json"))
}

// ReadPrefixes returns IPv4 prefixes. The error of a missing file is fs.ErrNotExist.
func (record RangeRecord) ReadPrefixes() (prefixes []netip.Prefix, err error) {
	content, err := sizelimit.ReadFile(string(record))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &prefixes); err != nil || slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return !prefix.Addr().Is4() }) {
		return nil, fmt.Errorf("%s is damaged, expected a JSON list of IPv4 prefixes", record)
	}
	return prefixes, nil
}

// WriteRanges keeps the recorded prefixes unless ranges is complete. It leaves an equal file alone.
func (record RangeRecord) WriteRanges(ranges Ranges) error {
	recorded, _ := record.ReadPrefixes() // A damaged file is replaced.
	if !ranges.IsComplete {
		ranges = ranges.AddPrefixes(recorded)
	}
	if slices.Equal(ranges.Prefixes, recorded) {
		return nil
	}
	content, err := json.Marshal(ranges.Prefixes)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(string(record), content, 0o600)
}
