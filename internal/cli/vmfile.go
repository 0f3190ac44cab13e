package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

var (
	requiredVMColumns = []string{"provider_id", "name", "overlay"}
	vmColumns         = slices.Concat(requiredVMColumns, []string{"tenant", "address", "host", "id"})
)

// decodeText converts input to UTF-8 according to its byte order mark, which it removes.
func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
}

// parseVMFile reads the CSV file of 'vm import'. Rows without a tenant get defaultTenant.
func parseVMFile(input io.Reader, defaultTenant string) ([]*ovgatev1.VM, error) {
	reader := csv.NewReader(decodeText(input))
	reader.Comment, reader.TrimLeadingSpace = '#', true
	columnIndexes, err := readVMHeader(reader)
	if err != nil {
		return nil, err
	}
	var vms []*ovgatev1.VM
	linesByProviderID := map[string]int{}
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return vms, nil
		}
		if err != nil {
			return nil, err
		}
		getField := func(column string) string {
			if index, ok := columnIndexes[column]; ok {
				return strings.TrimSpace(record[index])
			}
			return ""
		}
		line, _ := reader.FieldPos(0)
		for _, column := range requiredVMColumns {
			if getField(column) == "" {
				return nil, fmt.Errorf("line %d: %s is empty", line, column)
			}
		}
		vm := &ovgatev1.VM{
			ProviderId: getField("provider_id"), Name: getField("name"), Overlay: getField("overlay"), Tenant: cmp.Or(getField("tenant"), defaultTenant),
			Address: getField("address"), Host: getField("host"), Id: getField("id"),
		}
		if first := linesByProviderID[vm.ProviderId]; first != 0 {
			return nil, fmt.Errorf("line %d: provider_id %q is also on line %d", line, vm.ProviderId, first)
		}
		linesByProviderID[vm.ProviderId] = line
		vms = append(vms, vm)
	}
}

func readVMHeader(reader *csv.Reader) (map[string]int, error) {
	header, err := reader.Read()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file has no header row")
	}
	if err != nil {
		return nil, err
	}
	line, _ := reader.FieldPos(0)
	columnIndexes := map[string]int{}
	for index, column := range header {
		column = strings.ToLower(strings.TrimSpace(column))
		if _, isRepeated := columnIndexes[column]; isRepeated || !slices.Contains(vmColumns, column) {
			return nil, fmt.Errorf("line %d: column %.40q is unknown or repeated, expected each of %s at most once", line, column, strings.Join(vmColumns, ", "))
		}
		columnIndexes[column] = index
	}
	for _, column := range requiredVMColumns {
		if _, ok := columnIndexes[column]; !ok {
			return nil, fmt.Errorf("line %d: column %s is missing", line, column)
		}
	}
	return columnIndexes, nil
}
