package ledger

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func makeArrivalKey(tenant string, sequence uint64) string {
	return fmt.Sprintf("%q%016x", tenant, sequence)
}

// indexArrival follows the replacement of old by object. Either may be nil.
func (s *State) indexArrival(old, object *ledgerpb.Object) {
	if old.GetArrivalSequence() != 0 {
		s.arrivals.Delete(makeArrivalKey(old.Tenant, old.ArrivalSequence))
	}
	if object.GetArrivalSequence() != 0 {
		s.arrivals.Set(makeArrivalKey(object.Tenant, object.ArrivalSequence), object)
	}
}

// ListArrivals returns the first maxCount of the tenant's artifacts whose ArrivalSequence exceeds sequence, in order of that.
func (s *State) ListArrivals(tenant string, sequence uint64, maxCount int) (artifacts []*ledgerpb.Object) {
	for artifact := range ascendValues(&s.arrivals, makeArrivalKey(tenant, sequence+1)) {
		if artifact.Tenant != tenant || len(artifacts) == maxCount {
			break
		}
		artifacts = append(artifacts, artifact)
	}
	return artifacts
}
