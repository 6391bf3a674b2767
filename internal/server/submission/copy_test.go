package submission

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCopyWithoutRouteKeepsEveryOtherField(t *testing.T) {
	routeFields := []protoreflect.Name{"forward_to", "overflow_to", "overflows_only_if_unlikely", "has_owner", "may_have_other_owner", "ownership", "is_transfer"}
	submit := &ledgerpb.SubmitCommand{
		Tenant: "a", RequestId: "task", Spec: &ledgerpb.Spec{Power: 1}, SlotTableVersion: 2, SubmissionDeadline: 3, GroupOwner: new(uint32(4)),
		ForwardTo: new(uint32(5)), OverflowTo: new(uint32(6)), HasOwner: true, MayHaveOtherOwner: true, Ownership: &ledgerpb.Ownership{}, IsTransfer: true, OverflowsOnlyIfUnlikely: true,
	}
	expected := proto.CloneOf(submit).ProtoReflect()
	fields := expected.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !expected.Has(field) {
			t.Errorf("the test's command lacks %s, which copyWithoutRoute must copy or routeFields must list", field.Name())
		}
		if slices.Contains(routeFields, field.Name()) {
			expected.Clear(field)
		}
	}
	if actual := copyWithoutRoute(submit); !proto.Equal(actual, expected.Interface()) {
		t.Errorf("copy = %v, expected %v", actual, expected.Interface())
	}
}
