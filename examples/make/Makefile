# Counts the words of each text file in a job of its own, and merges the counts in another.
COUNTS := $(patsubst %.txt,%.count,$(wildcard *.txt))
RUN = umbra run $(addprefix --upload ,$^) --output $@ --
INPUTS = $(addprefix /umbra/inputs/,$^)

total: $(COUNTS)
	$(RUN) sh -c 'sum=0; for count in $$(cat $(INPUTS)); do sum=$$((sum + count)); done; echo $$sum | tee $@'

%.count: %.txt
	$(RUN) sh -c 'wc -w < $(INPUTS) > $@'
