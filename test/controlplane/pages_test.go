package controlplane

import (
	"fmt"
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

func listNames[Item interface{ GetName() string }](items []Item) (names []string) {
	for _, item := range items {
		names = append(names, item.GetName())
	}
	return names
}

func TestPagesOfEachListingAddUpToTheWhole(t *testing.T) {
	test := startWebTest(t, "--hosts=3")
	for index := range 3 {
		test.RunSim("vm", "create", fmt.Sprint("vm-", index))
		test.RunOvgate("service", "create", fmt.Sprint("service-", index), "--overlay=default", "--port=7", "--backend=web")
		test.RunOvgate("token", "create", "--tenant=demo", "--user=alice")
		for _, gateway := range []string{"gateway-0", "gateway-1"} {
			test.OpenEchoSession("web", gateway)
		}
	}
	admin, ctx := test.NewClient(client.Options{}).Admin(), t.Context()
	for kind, listPage := range map[string]func(size uint32, token string) ([]string, string, error){
		"VMs": func(size uint32, token string) ([]string, string, error) {
			response, err := admin.ListVMs(ctx, &ovgatev1.ListVMsRequest{PageSize: size, PageToken: token})
			return listNames(response.GetVms()), response.GetNextPageToken(), err
		},
		"hosts": func(size uint32, token string) ([]string, string, error) {
			response, err := admin.ListHosts(ctx, &ovgatev1.ListHostsRequest{PageSize: size, PageToken: token})
			return listNames(response.GetHosts()), response.GetNextPageToken(), err
		},
		"tokens": func(size uint32, token string) ([]string, string, error) {
			response, err := admin.ListTokens(ctx, &ovgatev1.ListTokensRequest{PageSize: size, PageToken: token})
			return listNames(response.GetTokens()), response.GetNextPageToken(), err
		},
		"services": func(size uint32, token string) ([]string, string, error) {
			response, err := admin.ListServices(ctx, &ovgatev1.ListServicesRequest{PageSize: size, PageToken: token})
			return listNames(response.GetServices()), response.GetNextPageToken(), err
		},
		"sessions": func(size uint32, token string) (ids []string, _ string, _ error) {
			response, err := admin.ListSessions(ctx, &ovgatev1.ListSessionsRequest{PageSize: size, PageToken: token})
			for _, session := range response.GetSessions() {
				ids = append(ids, session.Id)
			}
			return ids, response.GetNextPageToken(), err
		},
	} {
		expected, _, err := listPage(0, "")
		requireSuccess(t, err)
		var listed []string
		for token, pageCount := "", 0; pageCount == 0 || token != ""; pageCount++ {
			var page []string
			page, token, err = listPage(2, token)
			if listed = append(listed, page...); err != nil || len(page) > 2 {
				t.Fatalf("a page of %s has %d items with error %v, expected at most 2", kind, len(page), err)
			}
		}
		if len(expected) < 3 || !slices.Equal(listed, expected) {
			t.Errorf("the pages of %s hold %q, expected %q and at least 3", kind, listed, expected)
		}
		if _, _, err := listPage(2, "invalid"); err == nil {
			t.Errorf("the listing of %s has accepted an invalid page token", kind)
		}
	}
}
