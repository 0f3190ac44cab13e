package admin

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/directory"
)

type pageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

// pageKey orders a listing. A page's token is the key of its last item, so any control node can continue
// the listing, and an item that exists throughout is listed exactly once.
type pageKey struct{ tenant, name string }

func (key pageKey) compare(other pageKey) int {
	if order := strings.Compare(key.tenant, other.tenant); order != 0 {
		return order
	}
	return strings.Compare(key.name, other.name)
}

func getPageKey[Object tenantObject](object Object) pageKey {
	return pageKey{object.GetTenant(), object.GetName()}
}

// selectPage returns the sorted items of the requested page, and the token of the next.
func selectPage[Item any](request pageRequest, items []Item, getKey func(Item) pageKey) (page []Item, nextToken string, err error) {
	var after pageKey
	if token := request.GetPageToken(); token != "" {
		var isValid bool
		if after.tenant, after.name, isValid = strings.Cut(token, "/"); !isValid {
			return nil, "", newPageTokenError(token)
		}
	}
	type keyedItem struct {
		key  pageKey
		item Item
	}
	var candidates []keyedItem
	last, size := estimateLastKey(items, getKey, after, int(request.GetPageSize())), int(request.GetPageSize())
	hasMore := false
	for _, item := range items {
		if key := getKey(item); last != nil && key.compare(*last) > 0 {
			hasMore = true
		} else if key.compare(after) > 0 {
			candidates = append(candidates, keyedItem{key, item})
		}
	}
	slices.SortFunc(candidates, func(left, right keyedItem) int { return left.key.compare(right.key) })
	if size > 0 && len(candidates) > size {
		candidates, hasMore = candidates[:size], true
	}
	for _, candidate := range candidates {
		page = append(page, candidate.item)
	}
	if hasMore {
		key := candidates[len(candidates)-1].key
		nextToken = key.tenant + "/" + key.name
	}
	return page, nextToken, nil
}

// estimateLastKey returns the key of about the size-th of items above after, from a sample, or nil if there
// are about that many or fewer. It saves each page the sorting of all later pages.
func estimateLastKey[Item any](items []Item, getKey func(Item) pageKey, after pageKey, size int) *pageKey {
	const samplesPerPage = 256
	stride := max(1, size/samplesPerPage)
	var sample []pageKey
	for index := 0; size > 0 && index < len(items); index += stride {
		if key := getKey(items[index]); key.compare(after) > 0 {
			sample = append(sample, key)
		}
	}
	if len(sample) <= size/stride {
		return nil
	}
	slices.SortFunc(sample, pageKey.compare)
	return &sample[size/stride]
}

func newPageTokenError(token string) error {
	return directory.NewError(connect.CodeInvalidArgument, "page_token is %.80q, expected the next_page_token of a response", token)
}
