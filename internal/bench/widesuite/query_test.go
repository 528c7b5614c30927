package widesuite

import (
	"math"
	"testing"
)

func TestCheckAnswerFindsEachDifference(t *testing.T) {
	expected := Answer{"GET": 1e9, "POST": 2}
	if err := CheckAnswer(Answer{"GET": 1e9, "POST": 2}, expected); err != nil {
		t.Error(err)
	}
	for _, actual := range []Answer{nil, {"GET": 1e9}, {"GET": 1e9 + 1, "POST": 2}, {"GET": math.NaN(), "POST": 2}, {"GET": 1e9, "POST": 2, "PUT": 1}} {
		if CheckAnswer(actual, expected) == nil {
			t.Errorf("%v passes as %v", actual, expected)
		}
	}
}
