package feed

import (
	"context"
	"encoding/base64"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// HistoryFile is the file of a gateway's credentials directory that holds its last history mark.
	HistoryFile = "history.signed"

	historyHeader = "Ovgate-History"
	// maxHistoryHeaderBytes is far above the size of a mark, and below a control node's limit for all headers.
	maxHistoryHeaderBytes = 4 << 10
	historySaveInterval   = time.Second
)

// DecodeHistoryHeader returns the unverified mark that a caller presents, or nil if it has none that decodes.
func DecodeHistoryHeader(header http.Header) *ovgatev1.Signed {
	return decodeSignedMark(header.Get(historyHeader))
}

func decodeSignedMark(text string) *ovgatev1.Signed {
	signed := &ovgatev1.Signed{}
	encoded, err := base64.StdEncoding.Strict().DecodeString(text)
	if err != nil || len(text) > maxHistoryHeaderBytes || proto.Unmarshal(encoded, signed) != nil || len(signed.Payload) == 0 {
		return nil
	}
	return signed
}

// PublishHistoryMark replaces the mark that subscribers keep. Gateways get it at once. Hosts get it
// with their next heartbeat, so that their work does not follow the fleet's writes, unless they must confirm their reports.
func (hub *Hub) PublishHistoryMark(signed *ovgatev1.Signed, mark *ovgatev1.HistoryMark) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	hub.historyMark.Store(signed)
	hub.gateways.wakeSubscribers()
	hub.termID = mark.TermId
	if hub.reportsSinceUnixUs != mark.ReportsSinceUnixUs {
		hub.reportsSinceUnixUs = mark.ReportsSinceUnixUs
		hub.hosts.wakeSubscribers()
	}
}

// keepHistoryMark replaces the client's mark. The stream's control node has compared its store with the previous one.
func (client *Client) keepHistoryMark(signed *ovgatev1.Signed) {
	if encoded, err := proto.Marshal(signed); err == nil {
		client.historyMark.Store(new(base64.StdEncoding.EncodeToString(encoded)))
		client.historyChanged.Notify()
	}
}

// loadHistoryMark only logs a failure, because other nodes have marks too.
func (client *Client) loadHistoryMark() {
	content, err := sizelimit.ReadFile(client.config.HistoryPath)
	if signed := decodeSignedMark(string(content)); signed != nil {
		client.keepHistoryMark(signed)
	} else if !errors.Is(err, fs.ErrNotExist) {
		client.config.Logger.Error("history mark not loaded", "path", client.config.HistoryPath, "byte_count", len(content), "error", err)
	}
}

// saveHistoryMarks writes the mark after its changes, until ctx ends. saved is the mark that the file has.
func (client *Client) saveHistoryMarks(ctx context.Context, saved *string) {
	for hasFailed, isLast := false, false; !isLast; wait.Sleep(ctx, historySaveInterval) {
		client.historyChanged.WaitUntil(ctx, time.Time{})
		isLast = ctx.Err() != nil
		if mark := client.historyMark.Load(); mark != saved {
			err := atomicfile.WriteBytes(client.config.HistoryPath, []byte(*mark), 0o600)
			if err != nil && !hasFailed {
				client.config.Logger.Warn("history mark not saved", "path", client.config.HistoryPath, "error", err)
			}
			saved, hasFailed = mark, err != nil
		}
	}
}

// historyTransport adds the client's mark to each request, and keeps the position of each answer.
type historyTransport struct {
	transport http.RoundTripper
	client    *Client
}

func (t historyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if mark := t.client.historyMark.Load(); mark != nil {
		request = request.Clone(request.Context())
		request.Header.Set(historyHeader, *mark)
	}
	response, err := t.transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK && slices.Contains(reportProcedures, request.URL.Path) {
		t.client.answers.addPosition(parsePosition(response.Header.Get(positionHeader)))
	}
	return response, err
}
