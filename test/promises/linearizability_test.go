package promises

import (
	"maps"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/anishathalye/porcupine"
)

const linearizationTimeout = time.Minute

// register is the prefix of one overlay name, in the store and in its last saved copy. It is empty without an overlay.
type register struct{ prefix, savedPrefix string }

// registerModel is one register. An operation's input is its apiRecord, where a listing's Value is the prefix that it showed.
var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		next, call := state.(register), input.(apiRecord)
		expected := resultOK
		switch {
		case call.Operation == operationList:
			return call.Value == next.prefix, next
		case call.Operation == operationSave:
			next.savedPrefix = next.prefix
		case call.Operation == operationRestore:
			next.prefix = next.savedPrefix
		case call.Operation == operationCreate && next.prefix == "":
			next.prefix = call.Value
		case call.Operation == operationCreate:
			expected = connect.CodeAlreadyExists.String()
		case next.prefix == "":
			expected = connect.CodeNotFound.String()
		default:
			next.prefix = ""
		}
		return call.Result == expected || call.Result == resultUnknown, next
	},
}

func newOperation(call apiRecord) porcupine.Operation {
	operation := porcupine.Operation{Input: call, Call: call.Call.Start.UnixNano(), Return: call.Call.End.UnixNano()}
	if call.Result == resultUnknown {
		operation.Return = math.MaxInt64
	}
	return operation
}

// checkLinearizability checks each key's history. It omits the calls that were refused with
// `unavailable`, so it also fails if one of those has had an effect.
func (c *checker) checkLinearizability() {
	writes := map[string][]apiRecord{}
	var listings []apiRecord
	var storeOperations []porcupine.Operation
	for _, call := range c.Calls {
		isRefused := call.Result == resultUnsent || call.Result == connect.CodeUnavailable.String()
		switch {
		case call.Operation == operationSave || call.Operation == operationRestore:
			storeOperations = append(storeOperations, newOperation(call))
		case c.isDuringFault(call.Call, controlDataLoss):
			c.expect(ruleEmptyStore, isRefused || call.Result == resultUnknown, "%+v", call)
		case isRefused:
		case call.Operation != operationList:
			writes[call.Key] = append(writes[call.Key], call)
		case call.Result != resultUnknown:
			c.expect(ruleAPI, call.Result == resultOK, "a listing failed: %+v", call)
			listings = append(listings, call)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		operations := slices.Clone(storeOperations)
		for _, call := range writes[key] {
			operations = append(operations, newOperation(call))
		}
		// Long after the last write, only the listings that show the key and the last one add information.
		activity := span{writes[key][0].Call.Start, writes[key][len(writes[key])-1].Call.End}.shift(-callTimeout, 3*keyPeriod)
		for index, listing := range listings {
			if listing.Value = listing.Listing[key]; listing.Value != "" || activity.overlaps(listing.Call) || index == len(listings)-1 {
				operations = append(operations, newOperation(listing))
			}
		}
		result := porcupine.CheckOperationsTimeout(registerModel, operations, linearizationTimeout)
		c.expect(ruleAPI, result == porcupine.Ok, "the history of %s is %s: writes %+v", key, result, writes[key])
	}
}
