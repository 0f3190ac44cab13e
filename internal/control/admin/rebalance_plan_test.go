package admin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

func newLoads(capacities, counts []int) (loads []*gatewayLoad) {
	for index, count := range counts {
		loads = append(loads, &gatewayLoad{incarnation: model.IncarnationID(index + 1), capacity: capacities[index], sessionCount: count, movableCount: count, canAdopt: true})
	}
	return loads
}

func applyPlan(loads []*gatewayLoad) (counts []int, moveCount int) {
	for _, quotas := range planRebalancing(loads) {
		for _, count := range quotas {
			moveCount += int(count)
		}
	}
	for _, load := range loads {
		counts = append(counts, load.sessionCount)
	}
	return counts, moveCount
}

func TestRebalancingPlans(t *testing.T) {
	equal := []int{20000, 20000, 20000}
	for name, test := range map[string]struct {
		capacities, counts, expected []int
		change                       func([]*gatewayLoad)
		expectedOverfullCount        int
	}{
		"within_a_tenth":   {capacities: equal, counts: []int{1000, 900, 950}, expected: []int{1000, 900, 950}},
		"just_beyond":      {capacities: equal, counts: []int{1000, 899, 950}, expected: []int{999, 900, 950}},
		"empty_gateway":    {capacities: equal, counts: []int{15000, 15000, 0}, expected: []int{10345, 10344, 9311}},
		"single_sessions":  {capacities: equal, counts: []int{2, 0, 0}, expected: []int{1, 1, 0}},
		"unequal_capacity": {capacities: []int{1000, 3000}, counts: []int{400, 0}, expected: []int{108, 292}},
		"immovable_sessions": {
			capacities: equal, counts: []int{100, 20, 0}, expected: []int{90, 15, 15}, expectedOverfullCount: 1,
			change: func(loads []*gatewayLoad) { loads[0].movableCount = 10 },
		},
		"overloaded_gateway": {
			capacities: equal, counts: []int{20, 0, 0}, expected: []int{10, 0, 10},
			change: func(loads []*gatewayLoad) { loads[1].canAdopt = false },
		},
	} {
		loads := newLoads(test.capacities, test.counts)
		if test.change != nil {
			test.change(loads)
		}
		if counts, _ := applyPlan(loads); !slices.Equal(counts, test.expected) {
			t.Errorf("%s: the counts become %v, expected %v", name, counts, test.expected)
		}
		if count := len(findOverfullGateways(loads)); count != test.expectedOverfullCount {
			t.Errorf("%s: %d gateways are overfull, expected %d", name, count, test.expectedOverfullCount)
		}
	}
}

// The reference tries every distribution over three equal gateways.
func TestRebalancingMovesTheFewestSessions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	isBalanced := func(counts []int) bool {
		return 10*slices.Min(counts) >= 9*slices.Max(counts) || slices.Max(counts)-slices.Min(counts) <= 1
	}
	for range 300 {
		initial := []int{random.IntN(120), random.IntN(120), random.IntN(120)}
		total, expected := initial[0]+initial[1]+initial[2], math.MaxInt
		for first := range total + 1 {
			for second := range total - first + 1 {
				if third := total - first - second; isBalanced([]int{first, second, third}) {
					expected = min(expected, max(initial[0]-first, 0)+max(initial[1]-second, 0)+max(initial[2]-third, 0))
				}
			}
		}
		if counts, moveCount := applyPlan(newLoads([]int{500, 500, 500}, initial)); !isBalanced(counts) || moveCount != expected {
			t.Fatalf("%v becomes %v with %d transfers, expected a balance with %d", initial, counts, moveCount, expected)
		}
	}
}

func TestSecondRebalancingMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		var capacities, initial []int
		for range 2 + random.IntN(6) {
			capacity := 50 + random.IntN(500)
			capacities, initial = append(capacities, capacity), append(initial, random.IntN(1+capacity>>random.IntN(8)))
		}
		counts, _ := applyPlan(newLoads(capacities, initial))
		if again, moveCount := applyPlan(newLoads(capacities, counts)); moveCount > 0 {
			t.Fatalf("with the capacities %v, %v becomes %v and then %v", capacities, initial, counts, again)
		}
	}
}
