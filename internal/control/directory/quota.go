package directory

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	// tenantQuota bounds the bytes of the records that a tenant's admin can create: overlays, tokens
	// and services. A full store would refuse the writes of every tenant.
	tenantQuota = 8 << 20
	// recordOverhead accounts for a record's key and index entries.
	recordOverhead = 256
)

// getQuotaOwner returns the tenant against whose quota record counts, or "".
func getQuotaOwner(record *ovgatev1.Record) string {
	switch body := record.GetBody().(type) {
	case *ovgatev1.Record_Overlay:
		return body.Overlay.Tenant
	case *ovgatev1.Record_Token:
		return body.Token.Token.GetTenant()
	case *ovgatev1.Record_Service:
		return body.Service.Tenant
	}
	return ""
}

func getQuotaSize(record *ovgatev1.Record) int {
	if record == nil {
		return 0
	}
	return recordOverhead + proto.Size(record)
}

// GetQuotaCharge returns the tenant against whose quota the written record counts, or "", and the record's size.
func (change Change) GetQuotaCharge() (tenant string, byteCount int) {
	if tenant = getQuotaOwner(change.Current.Record); tenant == "" {
		return "", 0
	}
	return tenant, getQuotaSize(change.Current.Record)
}

// ListWritesFrom returns the writes after the first writeCount. The result is valid until the next write or undo.
func (transaction *Transaction) ListWritesFrom(writeCount int) []Change {
	return transaction.log[writeCount:]
}

func (state *State) updateQuotaUsage(record *ovgatev1.Record, add bool) {
	tenant := getQuotaOwner(record)
	if tenant == "" {
		return
	}
	if add {
		state.quotaUsage[tenant] += getQuotaSize(record)
	} else if state.quotaUsage[tenant] -= getQuotaSize(record); state.quotaUsage[tenant] == 0 {
		delete(state.quotaUsage, tenant)
	}
}

// setTenantRecord writes key, unless that would exceed the quota of the record's tenant.
func (transaction *Transaction) setTenantRecord(key string, record *ovgatev1.Record) error {
	tenant := getQuotaOwner(record)
	if usage := transaction.quotaUsage[tenant] + getQuotaSize(record) - getQuotaSize(transaction.GetEntry(key).Record); usage > tenantQuota {
		return NewError(connect.CodeResourceExhausted,
			"the overlays, tokens and services of tenant %q would take %d bytes, expected at most %d: delete some first", tenant, usage, tenantQuota)
	}
	transaction.setRecord(key, record)
	return nil
}
