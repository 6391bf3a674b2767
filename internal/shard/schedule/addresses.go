package schedule

import (
	"math/big"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// AddressBook holds the transfer address of each cell. A session gets those of
// the cells with which it shares objects, so that a transfer needs no ground link.
type AddressBook struct {
	byCell map[string]numberedAddress
	// addressCount counts the addresses that the cells have ever had.
	addressCount int
}

type numberedAddress struct {
	*agentpb.CellAddress
	number int
}

// SentAddresses is the set of the addresses that one session has got. The zero value is empty.
type SentAddresses struct{ numbers big.Int }

// NewAddressBook returns the address book of an empty ledger.
func NewAddressBook() *AddressBook { return &AddressBook{byCell: map[string]numberedAddress{}} }

// Observe follows a committed change.
func (b *AddressBook) Observe(change *ledger.Change) {
	for _, cell := range change.Transaction.Cells {
		if address := cell.Agent.GetAddress(); cell.Deleted || address == "" {
			delete(b.byCell, cell.Name)
		} else if address != b.byCell[cell.Name].GetAddress() {
			b.byCell[cell.Name] = numberedAddress{&agentpb.CellAddress{Cell: cell.Name, Address: address}, b.addressCount}
			b.addressCount++
		}
	}
}

// AddAddresses adds to response the addresses of its objects' replicas, except those in sent.
func (b *AddressBook) AddAddresses(response *agentpb.SessionResponse, sent *SentAddresses) {
	for _, update := range response.Updates {
		for _, object := range update.Objects {
			for _, replica := range object.Replicas {
				if address, isKnown := b.byCell[replica.Cell]; isKnown && sent.numbers.Bit(address.number) == 0 {
					sent.numbers.SetBit(&sent.numbers, address.number, 1)
					response.Addresses = append(response.Addresses, address.CellAddress)
				}
			}
		}
	}
}
