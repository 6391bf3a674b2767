package client

import "testing"

func TestOneReportRevokesAServerUnlessMoreServersListItsReporter(t *testing.T) {
	first, second, revoked := serverIdentity{"a", 0}, serverIdentity{"b", 0}, serverIdentity{"c", 4}
	oneReport := revocationLists{first: {"c": 5}}
	falseReports := revocationLists{first: {"c": 5}, second: {"c": 5}, revoked: {"a": 9, "b": 9}, {"c", 3}: {"a": 9}}
	for name, test := range map[string]struct {
		lists    revocationLists
		server   serverIdentity
		expected bool
	}{
		"listed once":                  {oneReport, revoked, true},
		"joined again":                 {oneReport, serverIdentity{"c", 5}, false},
		"not listed":                   {oneReport, second, false},
		"listed by a revoked server":   {falseReports, first, false},
		"lists the others":             {falseReports, revoked, true},
		"lists the only other in turn": {revocationLists{first: {"c": 5}, revoked: {"a": 9}}, revoked, true},
	} {
		if actual := test.lists.isRevoked(test.server); actual != test.expected {
			t.Errorf("%s: isRevoked = %t, expected %t", name, actual, test.expected)
		}
	}
}
