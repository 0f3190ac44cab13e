package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func (app *application) isJSON() bool { return app.output.value == "json" }

// jsonMessage encodes a message with its field names in declaration order, every field present,
// and 64-bit integers as numbers. protojson would quote those.
type jsonMessage struct{ proto.Message }

func (message jsonMessage) MarshalJSON() ([]byte, error) {
	return appendMessage(nil, message.ProtoReflect()), nil
}

func appendMessage(buffer []byte, message protoreflect.Message) []byte {
	if !message.IsValid() {
		return append(buffer, "null"...)
	}
	buffer = append(buffer, '{')
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		buffer = append(appendString(appendComma(buffer, index), string(field.Name())), ':')
		if !field.IsList() {
			buffer = appendValue(buffer, field, message.Get(field))
			continue
		}
		buffer = append(buffer, '[')
		for list, index := message.Get(field).List(), 0; index < list.Len(); index++ {
			buffer = appendValue(appendComma(buffer, index), field, list.Get(index))
		}
		buffer = append(buffer, ']')
	}
	return append(buffer, '}')
}

func appendComma(buffer []byte, index int) []byte {
	if index == 0 {
		return buffer
	}
	return append(buffer, ',')
}

func appendString(buffer []byte, text string) []byte {
	encoded, _ := json.Marshal(text) // Encoding a string cannot fail.
	return append(buffer, encoded...)
}

func appendValue(buffer []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		if timestamp, _ := value.Message().Interface().(*timestamppb.Timestamp); timestamp == nil {
			return appendMessage(buffer, value.Message())
		}
	case protoreflect.StringKind, protoreflect.EnumKind:
	default:
		return append(buffer, value.String()...)
	}
	return appendString(buffer, formatValue(field, value))
}

// formatValue formats a scalar, an enum or a timestamp.
func formatValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch field.Kind() {
	case protoreflect.EnumKind:
		if named := field.Enum().Values().ByNumber(value.Enum()); named != nil {
			return strings.TrimPrefix(strings.ToLower(string(named.Name())), strings.ToLower(string(field.Enum().Name()))+"_")
		}
	case protoreflect.MessageKind:
		if timestamp, _ := value.Message().Interface().(*timestamppb.Timestamp); timestamp != nil {
			return timestamp.AsTime().Format(time.RFC3339)
		}
		if publication, _ := value.Message().Interface().(*ovgatev1.Publication); publication != nil {
			return formatPublication(publication)
		}
		return ""
	}
	return value.String()
}

// formatField returns the table cell for the named field.
func formatField(row proto.Message, name string) string {
	message := row.ProtoReflect()
	field := message.Descriptor().Fields().ByName(protoreflect.Name(name))
	value := message.Get(field)
	if strings.HasSuffix(name, "_ms") {
		return formatMilliseconds(value.Uint())
	}
	if strings.HasSuffix(name, "_us") {
		return formatMicroseconds(value.Uint())
	}
	if !field.IsList() {
		return cmp.Or(flattenText(formatValue(field, value)), "-")
	}
	elements := make([]string, value.List().Len())
	for index := range elements {
		elements[index] = formatValue(field, value.List().Get(index))
	}
	return cmp.Or(flattenText(strings.Join(elements, ",")), "-")
}

// trimUnit returns the label for a field whose cells have their own unit.
func trimUnit(name string) string { return strings.TrimSuffix(strings.TrimSuffix(name, "_ms"), "_us") }

// formatMicroseconds takes zero for no measurement.
func formatMicroseconds(microseconds uint64) string {
	if microseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2fms", float64(microseconds)/1000)
}

func formatMilliseconds(milliseconds uint64) string {
	duration := time.Duration(milliseconds) * time.Millisecond
	if duration >= 10*time.Second {
		duration = duration.Round(time.Second)
	}
	return duration.String()
}

func wrapRows[Row proto.Message](rows []Row) []jsonMessage {
	wrapped := make([]jsonMessage, len(rows))
	for index, row := range rows {
		wrapped[index] = jsonMessage{row}
	}
	return wrapped
}

func (app *application) printJSON(document any) error {
	encoder := json.NewEncoder(app.Out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}

// printTable prints lines whose cells are separated by tabs.
func (app *application) printTable(lines []byte) error {
	buffered := bufio.NewWriter(app.Out)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	_, err := table.Write(lines)
	return cmp.Or(err, table.Flush(), buffered.Flush())
}

// printRows prints a JSON array with all fields, or a table with the named fields as columns.
func printRows[Row proto.Message](app *application, rows []Row, columns []string) error {
	if app.isJSON() {
		return app.printJSON(wrapRows(rows))
	}
	// A fleet without zones, or without a degraded gateway, has no such column.
	columns = slices.DeleteFunc(slices.Clone(columns), func(name string) bool {
		return (name == zoneColumn || name == degradedColumn) && !slices.ContainsFunc(rows, func(row Row) bool { return formatField(row, name) != "-" })
	})
	var lines bytes.Buffer
	cells := make([]string, len(columns))
	for index, name := range columns {
		cells[index] = strings.ToUpper(trimUnit(name))
	}
	fmt.Fprintln(&lines, strings.Join(cells, "\t"))
	for _, row := range rows {
		for index, name := range columns {
			cells[index] = formatField(row, name)
		}
		fmt.Fprintln(&lines, strings.Join(cells, "\t"))
	}
	return app.printTable(lines.Bytes())
}

// printResult prints result as JSON, or else a confirmation.
func (app *application) printResult(result proto.Message, format string, arguments ...any) error {
	if app.isJSON() {
		return app.printJSON(jsonMessage{result})
	}
	_, err := fmt.Fprintln(app.Out, flattenText(fmt.Sprintf(format, arguments...)))
	return err
}

func newListCommand[Row proto.Message](app *application, noun string, list lister[Row], columns ...string) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List " + noun + "s",
		Example: fmt.Sprintf("  ovgate %[1]s list\n  ovgate %[1]s list --output json", strings.ToLower(noun)),
		Args:    cobra.NoArgs,
		RunE: app.runAdmin(func(ctx context.Context, _ []string) error {
			rows, err := list(ctx, app)
			if err != nil {
				return err
			}
			return printRows(app, rows, columns)
		}),
	}
}

func newDeleteCommand[Row namedRow](app *application, noun, description, exampleName string, list lister[Row], remove func(ctx context.Context, name string) (proto.Message, error)) *cobra.Command {
	return &cobra.Command{
		Use:               "delete NAME",
		Short:             description,
		Example:           fmt.Sprintf("  ovgate %s delete %s", noun, exampleName),
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, list),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := remove(ctx, arguments[0])
			if err != nil {
				return err
			}
			return app.printResult(response, "deleted %s %s", noun, arguments[0])
		}),
	}
}
