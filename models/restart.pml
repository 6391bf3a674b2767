/*
 * The restart rule of internal/consensus (recovery.go and election.go).
 *
 * Each leader appends one entry, so a log is a bit set of terms, and the greater
 * number is the more recent log. A request and its answer are one step, but a quorum
 * is gathered over many steps, between which anything may happen: that is how a
 * replica comes to count a vote or an acknowledgement that its sender has forgotten.
 *
 * Faults: one replica restarts with a rolled-back or empty disk, and up to
 * POWER_LOSSES times all replicas restart. Replicas below CANDIDATES may campaign.
 *
 * Checked: a term has at most one leader, and a leader holds every entry that was
 * committed in its own or an earlier term.
 *
 * Each WITHOUT_ macro removes one part of the rule, and must lead to a violation.
 */

#define MAJORITY (N / 2 + 1)
#define EXTENDED_QUORUM (2 * (N - MAJORITY) + 1)
#ifdef WITHOUT_EXTENDED_QUORUM
#undef EXTENDED_QUORUM
#define EXTENDED_QUORUM MAJORITY
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

mtype = { PROBING, CATCHING_UP, ACTIVE, FOLLOWER, CANDIDATE, VERIFYING, LEADER };

/* On disk. */
byte term[N];
bool has_voted[N];
byte entries[N];

/* In memory. */
mtype recovery_state[N] = ACTIVE;
mtype role[N] = FOLLOWER;
byte answered[N]; /* who has answered the probe, granted the vote, or acknowledged the entry */
byte trusted[N];  /* those of answered that were past probing, or active */
byte verified[N]; /* those of answered that have confirmed their incarnation */

/* History. */
byte restarted_voters[N];        /* those of answered that have restarted since their vote */
byte elected_log[MAX_TERM + 1];  /* the log of each term's leader */
byte committed_terms;
bool has_rolled_back;
byte power_loss_count;

hidden byte k;

inline become_follower(r) {
	role[r] = FOLLOWER;
	answered[r] = 0;
	trusted[r] = 0;
	verified[r] = 0;
	restarted_voters[r] = 0
}

inline observe_term(r, new_term) {
	if
	:: new_term > term[r] -> term[r] = new_term; has_voted[r] = false; become_follower(r)
	:: else
	fi
}

inline restart(r) {
	become_follower(r);
	recovery_state[r] = PROBING;
	for (k : 0 .. N - 1) {
		if
		:: role[k] == CANDIDATE || role[k] == VERIFYING -> restarted_voters[k] = restarted_voters[k] | (answered[k] & BIT(r))
		:: else
		fi
	}
}

inline check_leader_completeness() {
	for (k : 1 .. MAX_TERM) {
		assert(elected_log[k] == 0 || (committed_terms & (BIT(k + 1) - 1) & ~elected_log[k]) == 0)
	}
	skip /* a d_step may not end with a loop */
}

#ifdef WITHOUT_VOTE_VERIFICATION
#define COUNTED_VOTES(r) answered[r]
#else
#define COUNTED_VOTES(r) verified[r]
#endif

#define IS_ELECTION_QUORUM(r, set) (COUNT((set) & trusted[r]) >= MAJORITY || COUNT(set) >= EXTENDED_QUORUM)

/* The steps that replica i takes by itself. */
proctype replica(byte i) {
end:
	do
	:: d_step { /* End the probing phase. */
		recovery_state[i] == PROBING && (COUNT(trusted[i]) >= MAJORITY || COUNT(answered[i]) + 1 >= EXTENDED_QUORUM) ->
		become_follower(i);
		has_voted[i] = true;
#ifdef WITHOUT_CATCH_UP
		recovery_state[i] = ACTIVE
#else
		recovery_state[i] = CATCHING_UP
#endif
	}
	:: d_step { /* Campaign. */
		i < CANDIDATES && recovery_state[i] != PROBING && role[i] != LEADER && term[i] < MAX_TERM ->
		become_follower(i);
		term[i]++;
		has_voted[i] = true;
		role[i] = CANDIDATE;
		answered[i] = BIT(i);
		trusted[i] = (recovery_state[i] == ACTIVE -> BIT(i) : 0)
	}
	:: d_step { /* Stop collecting votes, and ping the voters. */
		role[i] == CANDIDATE && IS_ELECTION_QUORUM(i, answered[i]) ->
		role[i] = VERIFYING;
		verified[i] = BIT(i)
	}
	:: d_step { /* Win. */
		role[i] == VERIFYING && IS_ELECTION_QUORUM(i, COUNTED_VOTES(i)) ->
		become_follower(i);
		role[i] = LEADER;
		recovery_state[i] = ACTIVE;
		answered[i] = BIT(i);
		entries[i] = entries[i] | BIT(term[i]);
		assert(elected_log[term[i]] == 0);
		elected_log[term[i]] = entries[i];
		check_leader_completeness()
	}
	:: d_step { /* Commit. Earlier entries are safe if this one is. */
		role[i] == LEADER && COUNT(answered[i]) >= MAJORITY && !HAS(committed_terms, term[i]) ->
		committed_terms = committed_terms | BIT(term[i]);
		check_leader_completeness()
	}
	od
}

/* The requests that replica i sends to replica j. */
proctype link(byte i; byte j) {
end:
	do
	:: d_step { /* Probe. */
		recovery_state[i] == PROBING && !HAS(trusted[i], j) ->
		if
		:: term[j] > term[i] -> term[i] = term[j]; has_voted[i] = false
		:: else
		fi;
		answered[i] = answered[i] | BIT(j);
		trusted[i] = trusted[i] | (recovery_state[j] != PROBING -> BIT(j) : 0)
	}
	:: d_step { /* Request a vote. */
		role[i] == CANDIDATE && recovery_state[j] != PROBING && !HAS(answered[i], j) ->
		observe_term(j, term[i]);
		if
		:: term[j] == term[i] && !has_voted[j] && entries[i] >= entries[j] ->
			has_voted[j] = true;
			answered[i] = answered[i] | BIT(j);
			trusted[i] = trusted[i] | (recovery_state[j] == ACTIVE -> BIT(j) : 0)
		:: else
		fi
	}
	:: d_step { /* Verify a vote. */
		role[i] == VERIFYING && HAS(answered[i] & ~restarted_voters[i], j) ->
		verified[i] = verified[i] | BIT(j)
	}
	:: d_step { /* Append. The follower then holds all that the leader has. */
		role[i] == LEADER && recovery_state[j] != PROBING && term[j] <= term[i] ->
		observe_term(j, term[i]);
		become_follower(j);
		entries[j] = entries[i];
		recovery_state[j] = ACTIVE;
		answered[i] = answered[i] | BIT(j)
	}
	od
}

/* Replica i restarts as it was when it entered old_term, or before. */
proctype rollback(byte i; byte old_term) {
end:
	d_step {
		!has_rolled_back && old_term <= term[i] ->
		has_rolled_back = true;
		restart(i);
		term[i] = old_term;
		has_voted[i] = false;
		entries[i] = entries[i] & (BIT(old_term) - 1)
	}
}

init {
	byte i, j;
	atomic {
		for (i : 0 .. N - 1) {
			run replica(i);
			for (j : 0 .. N - 1) {
				if
				:: i != j -> run link(i, j)
				:: else
				fi
			}
			/* The replicas that never campaign are interchangeable, so one stands for all. */
			for (j : 0 .. MAX_TERM) {
				if
				:: i <= CANDIDATES -> run rollback(i, j)
				:: else
				fi
			}
		}
	}
end:
	do
	:: d_step {
		power_loss_count < POWER_LOSSES ->
		power_loss_count++;
		for (i : 0 .. N - 1) {
			restart(i)
		}
		skip
	}
	od
}
