package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// countingFeed has log entries of 4 transactions, returns up to 500 for a read, and counts those that it returns.
type countingFeed struct {
	transactions []*ledgerpb.Transaction
	readCount    int
}

func (f *countingFeed) ReadWrittenFeed(_ context.Context, after, last uint64) ([]*ledgerpb.Transaction, error) {
	read := f.transactions[after:min((min(last, after+500)+3)/4*4, uint64(len(f.transactions)))]
	f.readCount += len(read)
	return read, nil
}

func TestWatchersThatAreFarBehindShareOneScanOfTheFeed(t *testing.T) {
	const tenantCount, transactionCount = 300, 20_000
	random, feed := rand.New(rand.NewPCG(1, 2)), &countingFeed{}
	for sequence := range uint64(transactionCount) {
		task := &ledgerpb.Task{Tenant: fmt.Sprint(random.IntN(tenantCount)), RequestId: fmt.Sprint(random.IntN(3))}
		feed.transactions = append(feed.transactions, &ledgerpb.Transaction{Sequence: sequence + 1, Tasks: []*ledgerpb.Task{task}})
	}
	var index feedIndex

	for tenant := range tenantCount {
		key := store.RequestKey{Tenant: fmt.Sprint(tenant), RequestID: []string{"", "0"}[tenant%2]}
		isOther := func(transaction *ledgerpb.Transaction) bool {
			return len(transaction.Tasks) == 0 || transaction.Tasks[0].Tenant != key.Tenant || key.RequestID != "" && transaction.Tasks[0].RequestId != key.RequestID
		}
		start := uint64(10 * (tenantCount - tenant))
		var actual []*ledgerpb.Transaction
		for after := start; after < transactionCount; after = actual[len(actual)-1].Sequence {
			actual = append(actual, require.Value(index.readTransactions(t.Context(), feed, key, after))...)
		}
		if actual, expected := slices.DeleteFunc(actual, isOther), slices.DeleteFunc(slices.Clone(feed.transactions[start:]), isOther); !slices.Equal(actual, expected) {
			t.Fatalf("%v: transactions = %v, expected %v", key, actual, expected)
		}
	}

	if maxCount := 6 * transactionCount; feed.readCount > maxCount {
		t.Errorf("the watchers have read %d transactions, expected at most %d", feed.readCount, maxCount)
	}
}
