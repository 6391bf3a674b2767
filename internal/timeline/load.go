package timeline

// Resource identifies one amount of a Load.
type Resource int8

// The resources. Those before Power index a Footprint.
const (
	NoResource Resource = iota - 1
	// Memory and Storage are bytes.
	Memory
	Storage
	Slots
	// Devices is thousandths of an accelerator.
	Devices
	// Power and Heat are milliwatts.
	Power
	Heat
	ResourceCount

	FootprintCount = Power
)

var resourceNames = [ResourceCount]string{Memory: "memory", Storage: "storage", Slots: "slots", Devices: "devices", Power: "power", Heat: "heat"}

// String returns the resource's name.
func (r Resource) String() string {
	if r == NoResource {
		return "none"
	}
	return resourceNames[r]
}

// Footprint holds the resources that a job occupies while it is suspended too, and releases only when it leaves the cell.
type Footprint [FootprintCount]int64

// The methods below name each resource, because the compiler unrolls no loop. This fails to compile if Footprint gets another.
var _ [4]int64 = Footprint{}

func (f *Footprint) add(other *Footprint) {
	f[Memory] += other[Memory]
	f[Storage] += other[Storage]
	f[Slots] += other[Slots]
	f[Devices] += other[Devices]
}

func (f *Footprint) subtract(other *Footprint) {
	f[Memory] -= other[Memory]
	f[Storage] -= other[Storage]
	f[Slots] -= other[Slots]
	f[Devices] -= other[Devices]
}

func (f *Footprint) isZero() bool { return f[Memory]|f[Storage]|f[Slots]|f[Devices] == 0 }

// NewFootprintLoad returns a load without power and heat.
func NewFootprintLoad(memory, storage, slots, devices int64) Load {
	return Load{footprint: Footprint{Memory: memory, Storage: storage, Slots: slots, Devices: devices}}
}

// Load is the resource vector: an amount of everything that a cell provides.
type Load struct {
	// Power and Heat are compressible: a job draws them only while it runs, and a lower limit takes them back at once.
	Power, Heat int64
	footprint   Footprint
}

// NewLoad returns a load of one resource.
func NewLoad(resource Resource, amount int64) (load Load) {
	load.Set(resource, amount)
	return load
}

// Get returns the amount of one resource.
func (l Load) Get(resource Resource) int64 { return *l.locateAmount(resource) }

// Set replaces the amount of one resource.
func (l *Load) Set(resource Resource, amount int64) { *l.locateAmount(resource) = amount }

// Add adds amount, which may be negative, to one resource.
func (l *Load) Add(resource Resource, amount int64) { *l.locateAmount(resource) += amount }

func (l *Load) locateAmount(resource Resource) *int64 {
	switch resource {
	case Power:
		return &l.Power
	case Heat:
		return &l.Heat
	}
	return &l.footprint[resource]
}

// GetFootprint returns l without power and heat.
func (l Load) GetFootprint() Load { return Load{footprint: l.footprint} }

// Plus returns the sum of l and other.
func (l Load) Plus(other Load) Load {
	l.add(&other)
	return l
}

func (l *Load) add(other *Load) {
	l.Power += other.Power
	l.Heat += other.Heat
	l.footprint.add(&other.footprint)
}

func (l *Load) subtract(other *Load) {
	l.Power -= other.Power
	l.Heat -= other.Heat
	l.footprint.subtract(&other.footprint)
}

func (l *Load) isZero() bool { return l.Power|l.Heat == 0 && l.footprint.isZero() }

// Minus returns the difference of l and other.
func (l Load) Minus(other Load) Load {
	l.subtract(&other)
	return l
}

// Times returns l multiplied by factor.
func (l Load) Times(factor int64) Load {
	f := &l.footprint
	return Load{l.Power * factor, l.Heat * factor, Footprint{f[Memory] * factor, f[Storage] * factor, f[Slots] * factor, f[Devices] * factor}}
}

// DividedBy returns l divided by divisor, rounded toward zero.
func (l Load) DividedBy(divisor int64) Load {
	for resource := range ResourceCount {
		*l.locateAmount(resource) /= divisor
	}
	return l
}

// Min returns the lesser amount of each resource.
func (l Load) Min(other Load) Load {
	l.Power = min(l.Power, other.Power)
	l.Heat = min(l.Heat, other.Heat)
	for resource := range l.footprint {
		l.footprint[resource] = min(l.footprint[resource], other.footprint[resource])
	}
	return l
}

// Max returns the greater amount of each resource.
func (l Load) Max(other Load) Load {
	l.Power = max(l.Power, other.Power)
	l.Heat = max(l.Heat, other.Heat)
	for resource := range l.footprint {
		l.footprint[resource] = max(l.footprint[resource], other.footprint[resource])
	}
	return l
}

// Shortfall is a resource of which more is requested than is available. Its Resource is NoResource if there is none.
type Shortfall struct {
	Resource Resource
	// Available is negative if the resource is overcommitted.
	Requested, Available int64
}

var (
	noLoad      Load
	noShortfall = Shortfall{Resource: NoResource}
)

// IsFound reports whether s names a resource.
func (s Shortfall) IsFound() bool { return s.Resource != NoResource }

// GetDeficit returns how much others must release.
func (s Shortfall) GetDeficit() int64 { return s.Requested - s.Available }

// FindShortfall returns the first resource of which l requests more than free.
// A resource that l does not request is never short, even if free is negative.
func (l Load) FindShortfall(free Load) Shortfall {
	return l.findShortfall(&free, &noLoad)
}

// FitsIn reports whether l has no shortfall in free.
func (l Load) FitsIn(free Load) bool {
	// Most loads that do not fit lack power, which this finds without a call.
	return !isShort(l.Power, free.Power) && l.findShortResource(&free, &noLoad) == NoResource
}

func (l *Load) findShortfall(limit, reserved *Load) Shortfall {
	resource := l.findShortResource(limit, reserved)
	if resource == NoResource {
		return noShortfall
	}
	return Shortfall{resource, l.Get(resource), limit.Get(resource) - reserved.Get(resource)}
}

// findShortResource is the comparison of loads. It takes pointers,
// because a fit calls it for each step of a timeline.
func (l *Load) findShortResource(limit, reserved *Load) Resource {
	switch {
	case isShort(l.Power, limit.Power-reserved.Power):
		return Power
	case isShort(l.Heat, limit.Heat-reserved.Heat):
		return Heat
	}
	for resource := range FootprintCount {
		if isShort(l.footprint[resource], limit.footprint[resource]-reserved.footprint[resource]) {
			return resource
		}
	}
	return NoResource
}

func isShort(requested, available int64) bool { return requested > max(0, available) }

// exceedsDrawLimit reports whether l has more of a compressible resource than limit.
func (l *Load) exceedsDrawLimit(limit *Load) bool {
	return l.Power > limit.Power || l.Heat > limit.Heat
}
