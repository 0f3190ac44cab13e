package gateway

import (
	"testing"
	"time"
)

func TestModerateDelayAfterAnOverloadRefusesOnlyForSomeTime(t *testing.T) {
	var control loadControl
	control.addSample(loadSample{isOverloaded: true, medianDelay: time.Second}, 10000)
	moderate := loadSample{medianDelay: 50 * time.Millisecond}
	if control.addSample(moderate, 10000); !control.isRefusing() {
		t.Error("the gateway admits sessions while the overload's queue remains")
	}
	for range 200 {
		control.addSample(moderate, 10000)
	}
	if actual := control.getAdmissionRate(); actual != 200 {
		t.Errorf("the admission rate is %v after 20 s without an overload, expected the initial 200", actual)
	}
}
