package quota

import (
	"iter"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// ComputeExcess returns by how much the power, the work and the devices of demand exceed free.
func ComputeExcess(demand, free ledger.QuotaAmount) ledger.QuotaAmount {
	excess := selectReservable(demand.ExcessOver(free))
	for dimension, amount := range demand {
		if amount <= 0 {
			excess[dimension] = 0
		}
	}
	return excess
}

// SelectVictims returns the first of holders, at most maxCount, whose amounts cover excess, and whether they do.
// Each victim is necessary: it holds something that is still missing, and the later victims do not suffice without it.
func SelectVictims[Holder any](excess ledger.QuotaAmount, holders iter.Seq2[Holder, ledger.QuotaAmount], maxCount int) (victims []Holder, isCovered bool) {
	var amounts []ledger.QuotaAmount
	var freed ledger.QuotaAmount
	for holder, amount := range holders {
		if excess.FitsIn(freed) || len(victims) == maxCount {
			break
		}
		if !amount.Min(excess.ExcessOver(freed)).IsZero() {
			victims, amounts, freed = append(victims, holder), append(amounts, amount), freed.Plus(amount)
		}
	}
	for index, amount := range slices.Backward(amounts) {
		if excess.FitsIn(freed.Minus(amount)) {
			victims, freed = slices.Delete(victims, index, index+1), freed.Minus(amount)
		}
	}
	return victims, excess.FitsIn(freed)
}
