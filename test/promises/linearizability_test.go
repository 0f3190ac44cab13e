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

// registerModel is one overlay name. The state is the overlay's prefix, or empty if there is none.
// An operation's input is its apiRecord, where a listing's Value is the prefix that it showed.
var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		prefix, call := state.(string), input.(apiRecord)
		expected, next := resultOK, prefix
		switch {
		case call.Operation == operationList:
			return call.Value == prefix, prefix
		case call.Operation == operationCreate && prefix == "":
			next = call.Value
		case call.Operation == operationCreate:
			expected = connect.CodeAlreadyExists.String()
		case prefix == "":
			expected = connect.CodeNotFound.String()
		default:
			next = ""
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
	for _, call := range c.Calls {
		switch {
		case call.Result == resultUnsent || call.Result == connect.CodeUnavailable.String():
		case call.Operation != operationList:
			writes[call.Key] = append(writes[call.Key], call)
		case call.Result != resultUnknown:
			c.expect(ruleAPI, call.Result == resultOK, "a listing failed: %+v", call)
			listings = append(listings, call)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		var operations []porcupine.Operation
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
