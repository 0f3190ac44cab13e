package admin

import (
	"cmp"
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
	return cmp.Or(cmp.Compare(key.tenant, other.tenant), cmp.Compare(key.name, other.name))
}

func getPageKey[Object tenantObject](object Object) pageKey {
	return pageKey{object.GetTenant(), object.GetName()}
}

// selectPage returns the sorted items of the requested page, and the token of the next. It reorders items.
func selectPage[Item any](request pageRequest, items []Item, getKey func(Item) pageKey) (page []Item, nextToken string, err error) {
	var after pageKey
	if token, isValid := request.GetPageToken(), false; token != "" {
		if after.tenant, after.name, isValid = strings.Cut(token, "/"); !isValid {
			return nil, "", newPageTokenError(token)
		}
	}
	size := int(cmp.Or(request.GetPageSize(), uint32(len(items))))
	compare := func(left, right Item) int { return getKey(left).compare(getKey(right)) }
	// Once page has been cut, last bounds it, which saves the sorting of most items.
	var last *pageKey
	cutPage := func() {
		if slices.SortFunc(page, compare); len(page) > size {
			page = page[:size]
			last = new(getKey(page[size-1]))
		}
	}
	page = items[:0]
	for _, item := range items {
		if key := getKey(item); key.compare(after) > 0 && (last == nil || key.compare(*last) < 0) {
			if page = append(page, item); len(page) == 2*size {
				cutPage()
			}
		}
	}
	if cutPage(); last != nil {
		nextToken = last.tenant + "/" + last.name
	}
	return page, nextToken, nil
}

func newPageTokenError(token string) error {
	return directory.NewError(connect.CodeInvalidArgument, "page_token is %.80q, expected the next_page_token of a response", token)
}
