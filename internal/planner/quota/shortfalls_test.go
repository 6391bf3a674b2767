package quota

import (
	"fmt"
	"testing"
)

func TestNewShortfallIsListedAheadOfABacklogThatRotates(t *testing.T) {
	const listCount = 4
	var shortfalls Shortfalls
	isShort := func(string) bool { return true }
	for index := range listCount * maxListedTenants {
		shortfalls.AddTenant(fmt.Sprint("backlog-", index))
		shortfalls.ListTenants(0, isShort)
	}

	isListed := map[string]bool{}
	for index := range listCount {
		newTenant := fmt.Sprint("new-", index)
		shortfalls.AddTenant(newTenant)
		tenants := shortfalls.ListTenants(0, isShort)
		if tenants[0] != newTenant {
			t.Errorf("the first listed tenant is %q, expected %q", tenants[0], newTenant)
		}
		for _, tenant := range tenants[1:] {
			isListed[tenant] = true
		}
	}

	if expected := listCount * maxListedTenants; len(isListed) != expected {
		t.Errorf("%d tenants of the backlog were listed, expected %d", len(isListed), expected)
	}
}
