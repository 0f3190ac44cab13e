package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

// hasTenantFlag reports whether --tenant limits a deletion by token name or VM ID, whose request has no
// tenant. The file's default does not: no flag clears it, so no operator's token could be revoked.
func (app *application) hasTenantFlag() bool {
	return app.globalFlags.Changed("tenant") && app.tenant != ""
}

// checkTokenTenant fails if --tenant selects a tenant that has no token with this name.
func (app *application) checkTokenTenant(ctx context.Context, name string) error {
	if !app.hasTenantFlag() {
		return nil
	}
	tokens, err := listTokens(ctx, app)
	if err != nil || slices.ContainsFunc(tokens, func(token *ovgatev1.Token) bool { return token.Name == name }) {
		return err
	}
	return &client.Error{Code: client.CodeNotFound, Message: fmt.Sprintf("token %q does not exist in tenant %q", name, app.tenant)}
}

// checkVMTenants fails if one of ids belongs to another tenant than that of --tenant. Unknown IDs pass.
func (app *application) checkVMTenants(ctx context.Context, ids []string) error {
	if !app.hasTenantFlag() {
		return nil
	}
	vms, err := app.collectVMs(ctx, &ovgatev1.ListVMsRequest{})
	if err != nil {
		return err
	}
	isForeign := map[string]bool{}
	for _, vm := range vms {
		isForeign[vm.Id] = vm.Tenant != app.tenant
	}
	for _, id := range ids {
		if isForeign[strings.ToLower(id)] {
			return newFailure(codeInvalidArgument, "omit that ID or --tenant", "VM %s does not belong to tenant %q, so no VM was deleted", id, app.tenant)
		}
	}
	return nil
}
