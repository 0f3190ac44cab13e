package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/ovgate/ovgate/internal/util/configfile"
)

// DistributionType selects the parameters of a Distribution.
type DistributionType string

// The distribution types. A file writes a constant as a plain number.
const (
	Constant    DistributionType = "constant"
	Uniform     DistributionType = "uniform"
	Exponential DistributionType = "exponential"
	Lognormal   DistributionType = "lognormal"
)

// normalP99 is the 99th percentile of the standard normal distribution, as the format rounds it.
const normalP99 = 2.326

// maxQuantity bounds every number in a file, so that durations in nanoseconds do not overflow.
const maxQuantity = 1e9

// Distribution is a random field. The zero value is an absent field, whose samples are 0.
type Distribution struct {
	Type  DistributionType `yaml:"type" required:"true"`
	Value float64          `yaml:"-"`    // Constant.
	Min   float64          `yaml:"min"`  // Uniform.
	Max   float64          `yaml:"max"`  // Uniform, Lognormal.
	Mean  float64          `yaml:"mean"` // Exponential. See Expectation for the other types.
	P50   float64          `yaml:"p50"`  // Lognormal.
	P99   float64          `yaml:"p99"`  // Lognormal.
}

// NewConstant returns the Distribution whose samples are all value.
func NewConstant(value float64) Distribution { return Distribution{Type: Constant, Value: value} }

// IsSet reports whether the file has the field.
func (d Distribution) IsSet() bool { return d.Type != "" }

// Sample draws a value in the field's unit.
func (d Distribution) Sample(random *rand.Rand) float64 {
	switch d.Type {
	case Uniform:
		return d.Min + (d.Max-d.Min)*random.Float64()
	case Exponential:
		return d.Mean * random.ExpFloat64()
	case Lognormal:
		return min(d.P50*math.Exp(d.getSigma()*random.NormFloat64()), d.Max)
	}
	return d.Value
}

// SampleCount draws a count or a byte size: the nearest integer, at least 1.
func (d Distribution) SampleCount(random *rand.Rand) int {
	return max(int(math.Round(d.Sample(random))), 1)
}

// SampleSeconds draws a field whose name ends in _s.
func (d Distribution) SampleSeconds(random *rand.Rand) time.Duration {
	return Seconds(d.Sample(random))
}

// SampleMilliseconds draws a field whose name ends in _ms.
func (d Distribution) SampleMilliseconds(random *rand.Rand) time.Duration {
	return Milliseconds(d.Sample(random))
}

// SampleResidual draws the remainder of the period that is in progress at a random instant of a
// stationary renewal process: a uniform fraction of a length-biased sample.
func (d Distribution) SampleResidual(random *rand.Rand) float64 {
	length := d.Value
	switch d.Type {
	case Uniform:
		length = math.Sqrt(d.Min*d.Min + (d.Max*d.Max-d.Min*d.Min)*random.Float64())
	case Exponential:
		return d.Sample(random)
	case Lognormal:
		length = min(d.P50, d.Max)
		if sigma := d.getSigma(); sigma > 0 {
			// Length bias shifts the logarithm's mean by sigma squared. The quantile is that of
			// the unclamped distribution; what lies beyond Max is the mass of the clamp.
			quantile := min(random.Float64()*d.Expectation()/(d.P50*math.Exp(sigma*sigma/2)), 1)
			length = min(d.P50*math.Exp(sigma*sigma+sigma*math.Sqrt2*math.Erfinv(2*quantile-1)), d.Max)
		}
	}
	return length * random.Float64()
}

// Expectation returns the mean of the samples, with the clamp to Max taken into account.
func (d Distribution) Expectation() float64 {
	switch d.Type {
	case Uniform:
		return (d.Min + d.Max) / 2
	case Exponential:
		return d.Mean
	case Lognormal:
		sigma := d.getSigma()
		if sigma == 0 {
			return min(d.P50, d.Max)
		}
		score := math.Log(d.Max/d.P50) / sigma
		return d.P50*math.Exp(sigma*sigma/2)*computeNormalCDF(score-sigma) + d.Max*computeNormalCDF(-score)
	}
	return d.Value
}

func (d Distribution) getSigma() float64 { return math.Log(d.P99/d.P50) / normalP99 }

func computeNormalCDF(score float64) float64 { return math.Erfc(-score/math.Sqrt2) / 2 }

// Seconds converts a field whose name ends in _s.
func Seconds(value float64) time.Duration { return Milliseconds(value * 1000) }

// Milliseconds converts a field whose name ends in _ms. It saturates at 100 years.
func Milliseconds(value float64) time.Duration {
	return time.Duration(math.Round(min(value*float64(time.Millisecond), float64(100*365*24*time.Hour))))
}

var distributionParameters = map[DistributionType][]string{
	Uniform: {"min", "max"}, Exponential: {"mean"}, Lognormal: {"p50", "p99", "max"},
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Distribution) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		*d = Distribution{Type: Constant}
		if err := configfile.DecodeNode(node, &d.Value); err != nil {
			return err
		}
		return checkQuantity(d.Value)
	}
	type plainDistribution Distribution
	*d = Distribution{}
	if err := configfile.DecodeNode(node, (*plainDistribution)(d)); err != nil {
		return err
	}
	var parameters map[string]yaml.Node
	if err := node.Decode(&parameters); err != nil {
		return err
	}
	names, found := distributionParameters[d.Type]
	if !found {
		return fmt.Errorf("type is %q, expected uniform, exponential or lognormal", d.Type)
	}
	values := map[string]float64{"min": d.Min, "max": d.Max, "mean": d.Mean, "p50": d.P50, "p99": d.P99}
	for _, name := range []string{"min", "max", "mean", "p50", "p99"} {
		if _, present := parameters[name]; present != slices.Contains(names, name) {
			return &configfile.Error{Line: node.Line, Field: name, Message: fmt.Sprintf("type %s takes exactly the parameters %v", d.Type, names)}
		}
		if err := checkQuantity(values[name]); err != nil {
			return &configfile.Error{Line: node.Line, Field: name, Message: err.Error()}
		}
	}
	switch {
	case d.Type == Uniform && d.Min > d.Max:
		return fmt.Errorf("min %v is greater than max %v", d.Min, d.Max)
	case d.Type == Lognormal && (d.P50 < 1/maxQuantity || d.P99 < d.P50 || d.Max == 0):
		return fmt.Errorf("p50 is %v, p99 %v and max %v, expected 0 < p50 <= p99 and 0 < max", d.P50, d.P99, d.Max)
	}
	return nil
}

func checkQuantity(value float64) error {
	if value >= 0 && value <= maxQuantity {
		return nil
	}
	return fmt.Errorf("value is %v, expected a number from 0 to %.0f", value, maxQuantity)
}
