package main

import (
	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func newContactsCommand() *cobra.Command {
	command := newGeneratorCommand("contacts", "A mixed workload on platforms that reach the ground for a part of each orbit", "--contact-share 0.25 --output contacts.jsonl.gz")
	options, flags := scenario.NewContactOptions(), command.Flags()
	flags.Var(newFractionValue(&options.Share), "contact-share", "share of each orbit in which a platform is in contact")
	flags.Var(newSecondsValue(&options.PeriodSeconds), "orbit", "length of an orbit")
	flags.Var(newFractionValue(&options.MissedFraction), "missed", "share of the contacts that do not take place")
	flags.Var(newFractionValue(&options.LateFraction), "late", "share of the contacts that begin late, by --late-by")
	flags.Var(newSecondsValue(&options.LateSeconds), "late-by", "delay of a late contact")
	flags.BoolVar(&options.IsUnplanned, "unplanned", false, "give the scheduler no link plans")
	flags.BoolVar(&options.LacksCrosslinks, "no-crosslinks", false, "let no platform reach another")
	addGroundCellsFlag(command, &options.Fleet)
	addWaveFlags(command, &options.WaveOptions, func() (scenario.Scenario, error) { return scenario.GenerateContacts(options) })
	return command
}
