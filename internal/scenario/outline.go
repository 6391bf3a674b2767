package scenario

import (
	"cmp"
	"time"
)

// Outline is a scenario without its submit events: what a consumer needs to
// know before it streams them. In particular, a limit event takes effect at its
// notice time, which is earlier than its position in the file.
type Outline struct {
	// Fleet has ideal conditions for a link that only events describe.
	Fleet  Fleet
	Limits []*Limit
	Links  []*Link
	// Tenants lists each tenant once, in order of first use.
	Tenants     []string
	SubmitCount int
	EndTime     time.Duration

	cancelTimes  map[TaskKey][]float64
	approveTimes map[TaskKey]float64
}

// ReadOutline validates the whole file at path and returns its outline.
func ReadOutline(path string) (*Outline, error) {
	reader, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	outline := &Outline{Fleet: reader.Fleet, cancelTimes: map[TaskKey][]float64{}, approveTimes: map[TaskKey]float64{}}
	seenTenants := map[string]bool{}
	addTenant := func(tenant string) {
		if !seenTenants[tenant] {
			seenTenants[tenant] = true
			outline.Tenants = append(outline.Tenants, tenant)
		}
	}
	for event, err := range reader.Events() {
		if err != nil {
			return nil, err
		}
		switch event := event.(type) {
		case *Submit:
			addTenant(event.Tenant)
			outline.SubmitCount++
		case *Cancel:
			addTenant(event.Tenant)
			outline.cancelTimes[event.TaskKey] = append(outline.cancelTimes[event.TaskKey], event.At)
		case *Approve:
			addTenant(event.Tenant)
			if _, ok := outline.approveTimes[event.TaskKey]; event.Approved && !ok {
				outline.approveTimes[event.TaskKey] = event.At
			}
		case *Ingest:
			addTenant(event.Tenant)
		case *Quota:
			addTenant(event.Tenant)
		case *Limit:
			outline.Limits = append(outline.Limits, event)
		case *Link:
			outline.Links = append(outline.Links, event)
			field := outline.Fleet.getLinkField(event.Kind)
			*field = cmp.Or(*field, &LinkConditions{})
		case *End:
			outline.EndTime = event.GetTime()
		}
	}
	outline.Links, err = expandContacts(&outline.Fleet, outline.Links, outline.EndTime)
	return outline, err
}

// NewLimitModel returns the limit model of the fleet with all the limit events added.
func (o *Outline) NewLimitModel() (*LimitModel, error) {
	model, err := NewLimitModel(o.Fleet)
	if err != nil {
		return nil, err
	}
	for _, limit := range o.Limits {
		if err := model.Add(limit); err != nil {
			return nil, err
		}
	}
	return model, nil
}

// NewLinkModel returns the link model of the fleet with all the link events added.
func (o *Outline) NewLinkModel() (*LinkModel, error) {
	model := NewLinkModel(o.Fleet)
	for _, event := range o.Links {
		if err := model.Add(event); err != nil {
			return nil, err
		}
	}
	return model, nil
}
