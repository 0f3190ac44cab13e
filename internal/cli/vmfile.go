package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// A file within these limits fits one request to a control node.
const (
	maxTextBytes = 64 << 20
	maxRowBytes  = 1 << 20
	maxVMCount   = 500_000
)

var (
	requiredVMColumns = []string{"provider_id", "name", "overlay"}
	vmColumns         = slices.Concat(requiredVMColumns, []string{"tenant", "address", "host", "id"})
	// inventoryStates maps the column "state". A paused domain has a run, and its host reports the pause.
	inventoryStates = map[string]ovgatev1.State{
		"": ovgatev1.State_STATE_UNSPECIFIED, "running": ovgatev1.State_STATE_RUNNING, "paused": ovgatev1.State_STATE_RUNNING, "stopped": ovgatev1.State_STATE_STOPPED,
	}
	// separatorPattern captures the first separator outside a comment, which is in the header row.
	separatorPattern = regexp.MustCompile(`(?m)^(?:[^#,;\t\n][^,;\t\n]*)?([,;\t])`)
)

// decodeText converts input to UTF-8 according to its byte order mark, which it removes. It fails beyond maxTextBytes.
func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(sizelimit.NewReader(input, "the input", maxTextBytes), unicode.BOMOverride(unicode.UTF8.NewDecoder()))
}

// vmFileOptions are the flags that affect how the file of 'vm import' is read.
type vmFileOptions struct {
	// defaultTenant applies to rows without a tenant.
	defaultTenant  string
	ignoredColumns []string
	// hasStates permits the column "state" of an inventory.
	hasStates bool
}

// parseVMFile reads the CSV file of 'vm import'.
func parseVMFile(input io.Reader, options vmFileOptions) ([]*ovgatev1.VM, error) {
	content, err := io.ReadAll(decodeText(input))
	if errors.Is(err, sizelimit.ErrExceeded) {
		return nil, fmt.Errorf("%w: import it in parts", err)
	}
	if err != nil {
		return nil, err
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	rowInput := sizelimit.NewReader(strings.NewReader(text), "one row", maxRowBytes)
	reader := rowReader{Reader: csv.NewReader(rowInput), input: rowInput}
	if match := separatorPattern.FindStringSubmatch(text); match != nil {
		reader.Comma = rune(match[1][0])
	}
	// Trimming would skip the empty fields of a file with tabs.
	reader.Comment, reader.FieldsPerRecord, reader.TrimLeadingSpace = '#', -1, reader.Comma != '\t'
	columns, err := readVMHeader(reader, options)
	if err != nil {
		return nil, err
	}
	var vms []*ovgatev1.VM
	linesByProviderID := map[string]int{}
	for {
		row, line, err := readRow(reader)
		if errors.Is(err, io.EOF) {
			return vms, nil
		}
		if err != nil {
			return nil, err
		}
		if len(vms) == maxVMCount {
			return nil, fmt.Errorf("line %d: the file has more than %d VMs: import it in parts", line, maxVMCount)
		}
		vm, err := decodeVMRow(columns, row)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if first := linesByProviderID[vm.ProviderId]; first != 0 {
			return nil, fmt.Errorf("line %d: provider_id %q is also on line %d", line, vm.ProviderId, first)
		}
		linesByProviderID[vm.ProviderId], vm.Tenant = line, cmp.Or(vm.Tenant, options.defaultTenant)
		vms = append(vms, vm)
	}
}

// rowReader limits each row, because a field of one byte takes dozens in memory.
type rowReader struct {
	*csv.Reader
	input *sizelimit.Reader
}

// readRow returns the next row that has a value, with its fields trimmed.
func readRow(reader rowReader) (row []string, line int, err error) {
	for strings.Join(row, "") == "" {
		reader.input.ResetCount()
		if row, err = reader.Read(); err != nil {
			return nil, 0, err
		}
		for index := range row {
			row[index] = strings.TrimSpace(row[index])
		}
	}
	line, _ = reader.FieldPos(0)
	return row, line, nil
}

func normalizeColumn(name string) string {
	return strings.NewReplacer(" ", "_", "-", "_").Replace(strings.ToLower(name))
}

// readVMHeader returns the names of the columns. An unknown one is an error, because a misspelled
// "address" would give running VMs addresses that they do not have.
func readVMHeader(reader rowReader, options vmFileOptions) ([]string, error) {
	columns, line, err := readRow(reader)
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file has no header row")
	}
	if err != nil {
		return nil, err
	}
	const ignored = "-"
	knownColumns := vmColumns
	if options.hasStates {
		knownColumns = slices.Concat(vmColumns, []string{"state"})
	}
	for index, name := range columns {
		column := normalizeColumn(name)
		switch {
		case slices.ContainsFunc(options.ignoredColumns, func(other string) bool { return normalizeColumn(other) == column }):
			column = ignored
		case column != "" && !slices.Contains(knownColumns, column):
			return nil, fmt.Errorf("line %d: column %.40q is unknown, expected a header row with some of %s (--ignore-column skips others)", line, name, strings.Join(knownColumns, ", "))
		case column != "" && slices.Contains(columns[:index], column):
			return nil, fmt.Errorf("line %d: column %s is repeated", line, column)
		}
		columns[index] = column
	}
	for _, column := range requiredVMColumns {
		if !slices.Contains(columns, column) {
			return nil, fmt.Errorf("line %d: column %s is missing", line, column)
		}
	}
	return columns, nil
}

func decodeVMRow(columns, row []string) (*ovgatev1.VM, error) {
	fields := map[string]string{}
	for index := range max(len(columns), len(row)) {
		isNamed := index < len(columns) && columns[index] != ""
		switch {
		case isNamed && index >= len(row):
			return nil, fmt.Errorf("the row has %d fields, and the header has %d", len(row), len(columns))
		case isNamed:
			fields[columns[index]] = row[index]
		case index < len(row) && row[index] != "":
			return nil, fmt.Errorf("field %d is %.40q, and the header has no name for it", index+1, row[index])
		}
	}
	for _, column := range vmColumns {
		if fields[column] == "" && slices.Contains(requiredVMColumns, column) {
			return nil, fmt.Errorf("%s is empty", column)
		}
		if strings.ContainsRune(fields[column], utf8.RuneError) {
			return nil, fmt.Errorf("%s is %.80q, expected a file in UTF-8", column, fields[column])
		}
	}
	state, isKnown := inventoryStates[strings.ToLower(fields["state"])]
	if !isKnown {
		return nil, fmt.Errorf("state is %.40q, expected running, paused or stopped", fields["state"])
	}
	return &ovgatev1.VM{
		ProviderId: fields["provider_id"], Name: fields["name"], Overlay: fields["overlay"], Tenant: fields["tenant"],
		Address: fields["address"], Host: fields["host"], Id: fields["id"], State: state,
	}, nil
}
