package configfile

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

type testPeer struct {
	Name string `yaml:"name" required:"true"`
	Port uint16 `yaml:"port"`
}

type testCommon struct {
	Timeout time.Duration `yaml:"timeout"`
}

type testConfig struct {
	testCommon `yaml:",inline"`
	Count      int            `yaml:"count"`
	Range      netip.Prefix   `yaml:"range"`
	Text       string         `yaml:"text"`
	Peers      []testPeer     `yaml:"peers"`
	Limits     map[string]int `yaml:"limits"`
}

const validText = `# A comment: é.
timeout: 3s
range: 10.0.0.0/8 # Another comment.
text: |
  first
  second
peers:
- &first {name: a, port: 1}
- {<<: *first, port: 2}
limits: {x: 1e3}
`

func TestSavedFormsLoadTheSame(t *testing.T) {
	expected := testConfig{
		testCommon: testCommon{3 * time.Second}, Count: 7, Range: netip.MustParsePrefix("10.0.0.0/8"),
		Text: "first\nsecond\n", Peers: []testPeer{{"a", 1}, {"a", 2}}, Limits: map[string]int{"x": 1000},
	}
	crlfText := strings.ReplaceAll(validText, "\n", "\r\n")
	littleEndian, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlfText)
	bigEndian, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(crlfText)
	for name, text := range map[string]string{
		"LF": validText, "CRLF": crlfText, "UTF-8 BOM": "\ufeff" + crlfText, "UTF-16LE": littleEndian,
		"UTF-16BE": bigEndian, "document markers": "---\n" + validText + "---\n",
	} {
		path := filepath.Join(t.TempDir(), "config.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		config := testConfig{Count: 7}
		if _, err := LoadDocument(path, &config); err != nil || !reflect.DeepEqual(config, expected) {
			t.Errorf("%s: got %+v and error %v, expected %+v", name, config, err, expected)
		}
	}
}

func TestErrorsNameFileLineAndField(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"count: 1\ncuont: 2", "c.yaml:2: cuont: unknown field, expected one of: count, limits,"},
		{"count: 1\r\n\r\ncount: 2", "c.yaml:3: count: duplicate key, first defined at line 1"},
		{"count: many", `c.yaml:1: count: value is "many", expected a 64-bit integer`},
		{"count: 1.5", `c.yaml:1: count: value is "1.5", expected a 64-bit integer`},
		{"timeout: 5", `c.yaml:1: timeout: value is "5", expected a duration`},
		{"\nrange: 10.0.0.0", "c.yaml:2: range: netip.ParsePrefix"},
		{"peers:\n- name: a\n- name: b\n  port: 70000", `c.yaml:4: peers[1].port: value is "70000"`},
		{"peers:\n- port: 1", "c.yaml:2: peers[0].name: required field is missing"},
		{"count: 0100\n", `c.yaml:1: count: value "0100" has a leading zero, which YAML reads as octal`},
		{"peers:\n-\n", "c.yaml:2: peers[0]: list element is empty"},
		{"peers: {name: a}", "c.yaml:1: peers: value is a mapping, expected a list"},
		{"limits: {a: [1]}", "c.yaml:1: limits.a: value is a list"},
		{"limits: &a {<<: *a}", "c.yaml:1: limits: file expands"},
		{"- 1", "c.yaml:1: value is a list, expected a mapping"},
		{"count: 1\n---\ncount: 2", "c.yaml:2: file has more than one YAML document"},
		{"count: 1\ntext: a: b", "c.yaml:2: mapping values are not allowed"},
		{"text: a: b", "c.yaml:1: mapping values are not allowed"},
		{`count: "1"`, `c.yaml:1: count: value is the quoted string "1", expected a 64-bit integer`},
		{"count: 1\n# Caf\xe9\n", "c.yaml:2: line is not valid UTF-8"},
		{"```yaml\ncount: 1\n```\n", "c.yaml:1: line is a Markdown code fence"},
		{"count:\u00a01\ntext: a\n", "c.yaml:2: mapping values are not allowed in this context (line 1 has a no-break space"},
		{"peers:\n\t- name: a\n", "c.yaml:2: found character that cannot start any token (line 2 is indented with a tab"},
		{strings.Repeat("#", MaxFileBytes+1), "c.yaml: file is larger than"},
	} {
		_, err := DecodeDocument("c.yaml", []byte(test.text), &testConfig{})
		if err == nil || !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("%.40q: got error %v, expected prefix %q", test.text, err, test.expected)
		}
	}
}

func TestEmptyFileKeepsDefaults(t *testing.T) {
	config := testConfig{Count: 7}
	if _, err := DecodeDocument("c.yaml", []byte("# Only a comment.\n"), &config); err != nil || config.Count != 7 {
		t.Errorf("got count %d and error %v, expected 7", config.Count, err)
	}
}

func TestMissingFileMatchesErrNotExist(t *testing.T) {
	if _, err := LoadDocument(filepath.Join(t.TempDir(), "absent.yaml"), &testConfig{}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got error %v, expected fs.ErrNotExist", err)
	}
}

func TestErrorfUsesNearestAncestor(t *testing.T) {
	document, err := DecodeDocument("c.yaml", []byte("peers:\n- name: a\n- name: b\n"), &testConfig{})
	if err != nil {
		t.Fatal(err)
	}
	const expected = "c.yaml:3: peers[1].port: is 0"
	if message := document.Errorf("peers[1].port", "is %d", 0).Error(); message != expected {
		t.Errorf("got %q, expected %q", message, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(validText))
	f.Add([]byte("limits: &a {<<: [*a]}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := DecodeDocument("c.yaml", data, &testConfig{})
		if fileError, ok := errors.AsType[*Error](err); err != nil && (!ok || fileError.File != "c.yaml") {
			t.Errorf("got error %v, expected an *Error that names c.yaml", err)
		}
	})
}
