package cli

import (
	"cmp"
	"context"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// listingPageSize keeps a response near 10 MB.
const listingPageSize = 50000

// collectPages calls listPage for each page of a listing, and returns the items in the order of compare.
func collectPages[Item any](compare func(Item, Item) int, listPage func(token string) (items []Item, nextToken string, err error)) ([]Item, error) {
	items, token, err := listPage("")
	if token == "" {
		return items, err
	}
	for token != "" {
		var page []Item
		if page, token, err = listPage(token); err != nil {
			return nil, err
		}
		items = append(items, page...)
	}
	// A control node of 19bcf43 answers the request for a later page with the whole listing.
	slices.SortFunc(items, compare)
	return slices.CompactFunc(items, func(left, right Item) bool { return compare(left, right) == 0 }), nil
}

func compareByTenantAndName[Item interface {
	GetTenant() string
	GetName() string
}](left, right Item) int {
	return cmp.Or(cmp.Compare(left.GetTenant(), right.GetTenant()), cmp.Compare(left.GetName(), right.GetName()))
}

// collectVMs returns every page of the VMs that match filter.
func (app *application) collectVMs(ctx context.Context, filter *ovgatev1.ListVMsRequest) ([]*ovgatev1.VM, error) {
	return collectPages(compareByTenantAndName, func(token string) ([]*ovgatev1.VM, string, error) {
		filter.PageSize, filter.PageToken = listingPageSize, token
		response, err := callAdmin(ctx, app, adminClient.ListVMs, filter)
		return response.GetVms(), response.GetNextPageToken(), err
	})
}
