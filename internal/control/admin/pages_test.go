package admin

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"pgregory.net/rapid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestPagesHoldEachItemOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfDistinct(rapid.Custom(func(t *rapid.T) pageKey {
			return pageKey{rapid.StringMatching(`(a|a-b|ab)?`).Draw(t, "tenant"), rapid.StringMatching(`[a-c.]{1,3}`).Draw(t, "name")}
		}), rapid.ID).Draw(t, "keys")
		request := &ovgatev1.ListVMsRequest{PageSize: rapid.Uint32Range(0, 8).Draw(t, "page size")}
		var listed []pageKey
		for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
			page, token, err := selectPage(request, slices.Clone(keys), rapid.ID)
			if err != nil || (request.PageSize > 0 && len(page) > int(request.PageSize)) || (!isFirst && len(page) == 0) {
				t.Fatalf("the page has %d items with error %v, expected 1 to %d", len(page), err, request.PageSize)
			}
			listed, request.PageToken = append(listed, page...), token
		}
		if slices.SortFunc(keys, pageKey.compare); !slices.Equal(listed, keys) {
			t.Fatalf("the pages hold %v, expected %v", listed, keys)
		}
	})
}

func FuzzPageToken(f *testing.F) {
	f.Add("tenant/name")
	f.Add("name")
	f.Fuzz(func(t *testing.T, token string) {
		page, _, err := selectPage(&ovgatev1.ListVMsRequest{PageSize: 1, PageToken: token}, []pageKey{{"a", "a"}, {"z", "z"}}, rapid.ID)
		if len(page) > 1 || (err != nil && connect.CodeOf(err) != connect.CodeInvalidArgument) {
			t.Fatalf("the page has %d items with error %v, expected at most 1 or invalid_argument", len(page), err)
		}
	})
}

func TestSessionsOfAGatewayThatIgnoresPagesAreCut(t *testing.T) {
	request, response := &ovgatev1.ListSessionsRequest{PageSize: 2, PageToken: "2"}, &ovgatev1.ListSessionsResponse{}
	for _, id := range []int{5, 1, 4, 2, 3} {
		response.Sessions = append(response.Sessions, &ovgatev1.Session{Id: fmt.Sprint(id)})
	}
	if cutSessionPage(request, response); len(response.Sessions) != 2 || response.Sessions[0].Id != "3" || response.NextPageToken != "4" {
		t.Fatalf("the page is %v, expected sessions 3 and 4 and the token 4", response)
	}
}

func TestLargePagesHoldEachItemOnce(t *testing.T) {
	keys := make([]pageKey, 20000)
	for index := range keys {
		keys[index] = pageKey{fmt.Sprint(index * 7919 % 100), fmt.Sprint(index)}
	}
	request := &ovgatev1.ListVMsRequest{PageSize: 3000}
	var listed []pageKey
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		page, token, err := selectPage(request, keys, rapid.ID)
		if err != nil || len(page) == 0 || len(page) > int(request.PageSize) {
			t.Fatalf("the page has %d items with error %v, expected 1 to %d", len(page), err, request.PageSize)
		}
		listed, request.PageToken = append(listed, page...), token
	}
	if slices.SortFunc(keys, pageKey.compare); !slices.Equal(listed, keys) {
		t.Fatalf("the pages hold %d items, expected all %d in order", len(listed), len(keys))
	}
}
