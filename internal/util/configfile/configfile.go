// Package configfile loads the YAML files of every program of the project.
//
// It accepts files as editors save them: LF or CRLF line ends, UTF-8 with or without a byte order
// mark, UTF-16 with one, and comments. An unknown field, a duplicate key, a value of the wrong type
// and a missing field that is tagged `required:"true"` each produce an *Error with the file, line
// and field. Fields that the file omits keep the values that the target had.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// MaxFileBytes is the size limit of a file.
const MaxFileBytes = 4 << 20

// Error is a mistake in a file.
type Error struct {
	File    string
	Line    int    // Starts at 1; 0 if the mistake has no line.
	Field   string // A path such as "timeline.phases[1].name"; empty for the whole file.
	Message string
}

func (err *Error) Error() string {
	text := err.File
	if err.Line > 0 {
		text += fmt.Sprintf(":%d", err.Line)
	}
	if err.Field != "" {
		text += ": " + err.Field
	}
	return text + ": " + err.Message
}

// Document locates the fields of a decoded file, for the errors of later validation.
type Document struct {
	file  string
	lines map[string]int
}

// Has reports whether the file gives the field a value other than null.
func (document *Document) Has(field string) bool {
	_, found := document.lines[field]
	return found
}

// Errorf returns an *Error at the line of field, or of its nearest ancestor if the file omits it.
func (document *Document) Errorf(field, format string, arguments ...any) error {
	ancestor := field
	for ancestor != "" && !document.Has(ancestor) {
		ancestor = ancestor[:max(strings.LastIndexAny(ancestor, ".["), 0)]
	}
	return &Error{document.file, document.lines[ancestor], field, fmt.Sprintf(format, arguments...)}
}

// LoadDocument decodes the file at path into target, which must be a pointer.
// If the file does not exist, the error matches fs.ErrNotExist.
// It returns the positions of the fields.
func LoadDocument(path string, target any) (*Document, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeDocument(path, data, target)
}

// ReadFile reads the file at path, up to the first byte beyond MaxFileBytes, which DecodeDocument refuses.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
}

// DecodeDocument decodes data into target, which must be a pointer. Errors use name as the file name.
// It returns the positions of the fields.
func DecodeDocument(name string, data []byte, target any) (*Document, error) {
	if len(data) > MaxFileBytes {
		return nil, &Error{File: name, Message: fmt.Sprintf("file is larger than %d bytes", MaxFileBytes)}
	}
	document := &Document{file: name, lines: map[string]int{}}
	root, err := parseRoot(name, data)
	if err == nil {
		err = decodeChecked(document, root, target)
	}
	if mistake, ok := errors.AsType[*Error](err); ok {
		completeError(mistake, data)
	}
	if err != nil {
		return nil, err
	}
	return document, nil
}

// completeError adds to a mistake whose cause an editor does not show, or whose line the YAML
// library does not report. It quotes no content, which may be a token.
func completeError(mistake *Error, data []byte) {
	if bytes.IndexByte(data, 0) >= 0 { // UTF-16
		return
	}
	if mistake.Line == 0 && mistake.Field == "" {
		// The library omits the number of line 1, and reports it once that line is the second.
		_, err := parseRoot("", append([]byte("\n"), bytes.TrimPrefix(data, []byte("\ufeff"))...))
		if shifted, ok := errors.AsType[*Error](err); ok {
			mistake.Line = min(shifted.Line, 1)
		}
	}
	lineNumber := 0
	for line := range bytes.Lines(data) {
		lineNumber++
		content, _, _ := bytes.Cut(line, []byte("#"))
		switch {
		case !utf8.Valid(line):
			*mistake = Error{File: mistake.File, Line: lineNumber, Message: "line is not valid UTF-8, expected the file to be saved as UTF-8"}
		case bytes.HasPrefix(content, []byte("```")):
			*mistake = Error{File: mistake.File, Line: lineNumber, Message: "line is a Markdown code fence, expected YAML"}
		case bytes.ContainsRune(content, '\u00a0'):
			mistake.Message += fmt.Sprintf(" (line %d has a no-break space, which YAML does not treat as a space)", lineNumber)
		case bytes.HasPrefix(bytes.TrimLeft(content, " "), []byte("\t")) && mistake.Field == "":
			mistake.Message += fmt.Sprintf(" (line %d is indented with a tab, expected spaces)", lineNumber)
		default:
			continue
		}
		return
	}
}

// DecodeNode decodes node with the checks of DecodeDocument. It is for UnmarshalYAML methods, whose *Error
// DecodeDocument completes with the file name and the path to node.
func DecodeNode(node *yaml.Node, target any) error {
	return decodeChecked(&Document{lines: map[string]int{}}, node, target)
}

// parseRoot returns the root node of the only document in data. The root of an empty file is null.
func parseRoot(name string, data []byte) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var first, second yaml.Node
	if err := decoder.Decode(&first); errors.Is(err, io.EOF) {
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: nullTag}, nil
	} else if err != nil {
		return nil, convertLibraryError(name, err)
	}
	if err := decoder.Decode(&second); errors.Is(err, io.EOF) {
		return first.Content[0], nil
	} else if err != nil {
		return nil, convertLibraryError(name, err)
	}
	if second.Content[0].ShortTag() != nullTag {
		return nil, &Error{File: name, Line: second.Line, Message: "file has more than one YAML document"}
	}
	return first.Content[0], nil
}

// convertLibraryError extracts the line from a message of the form "yaml: line 3: problem".
func convertLibraryError(name string, cause error) *Error {
	err := &Error{File: name, Message: strings.TrimPrefix(cause.Error(), "yaml: ")}
	if _, scanErr := fmt.Sscanf(err.Message, "line %d: ", &err.Line); scanErr == nil {
		_, err.Message, _ = strings.Cut(err.Message, ": ")
	}
	return err
}
