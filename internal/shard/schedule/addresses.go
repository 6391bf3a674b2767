package schedule

import (
	"math/big"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

// AddressBook holds the transfer address of each cell. A session gets those of
// the cells with which it shares objects or a planned gap, so that a transfer needs no ground link.
type AddressBook struct {
	byCell map[string]numberedAddress
	// byPlatform lists the keys of byCell.
	byPlatform map[string][]string
	// addressCount counts the addresses that the cells have ever had.
	addressCount int
}

type numberedAddress struct {
	*agentpb.CellAddress
	number   int
	platform string
}

// SentAddresses is the set of the addresses that one session has got. The zero value is empty.
type SentAddresses struct{ numbers big.Int }

// NewAddressBook returns the address book of an empty ledger.
func NewAddressBook() *AddressBook {
	return &AddressBook{byCell: map[string]numberedAddress{}, byPlatform: map[string][]string{}}
}

// Observe follows a committed change.
func (b *AddressBook) Observe(change *ledger.Change) {
	for _, cell := range change.Transaction.Cells {
		address, old := cell.Agent.GetAddress(), b.byCell[cell.Name]
		if !cell.Deleted && address == old.GetAddress() {
			continue
		}
		if old.CellAddress != nil {
			delete(b.byCell, cell.Name)
			b.byPlatform[old.platform] = slices.DeleteFunc(b.byPlatform[old.platform], func(name string) bool { return name == cell.Name })
		}
		if !cell.Deleted && address != "" {
			b.byCell[cell.Name] = numberedAddress{&agentpb.CellAddress{Cell: cell.Name, Address: address}, b.addressCount, cell.Platform}
			b.byPlatform[cell.Platform] = append(b.byPlatform[cell.Platform], cell.Name)
			b.addressCount++
		}
	}
}

// AddAddresses adds to response the addresses of its objects' replicas, and with flags that announce a gap those
// of the cell's platform, except the ones in sent. A partner may be in no object that the session gets.
func (b *AddressBook) AddAddresses(response *agentpb.SessionResponse, sent *SentAddresses) {
	addAddress := func(cellName string) {
		if address, isKnown := b.byCell[cellName]; isKnown && sent.numbers.Bit(address.number) == 0 {
			sent.numbers.SetBit(&sent.numbers, address.number, 1)
			response.Addresses = append(response.Addresses, address.CellAddress)
		}
	}
	for _, update := range response.Updates {
		for _, object := range update.Objects {
			for _, replica := range object.Replicas {
				addAddress(replica.Cell)
			}
		}
		if update.Flags.GetNextGapAt() != 0 {
			for _, name := range b.byPlatform[b.byCell[update.Cell].platform] {
				addAddress(name)
			}
		}
	}
}
