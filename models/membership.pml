/*
 * Changes of the voters (MembershipChange.java) under the rejoin rule, on servers whose disks may be
 * rolled back or wiped. Run it with models/check-membership.sh.
 *
 * Checked: one leader per term, and every leader holds all entries committed in earlier terms.
 * Assumed: the servers that have lost data and are not verified again are a minority of each
 * committed membership since the last complete one, except those that a committed promotion has
 * extended. One such server is always allowed.
 *
 * Messages are not stored. A candidacy keeps its request and, once elected, its log, and a server may
 * act on either at any later time. A vote or an acknowledgment stays counted after its sender has
 * lost its disk, like a delayed reply, so a leader also starts and completes changes on outdated
 * acknowledgments. Pre-votes, timeouts and the refusal of peers only prevent steps, so they are left
 * out. A promoted read replica starts verified, with its leader's log. rejoin.pml has the old disks
 * that keep their marker.
 *
 * With SWITCHES, leaders of four voters enable and disable the four-voter rule (FourVoterRule.java).
 *
 * Of three committed voters, a verified follower commits the entries of its leader's term that both
 * hold, even if that leader has ended or changed the voters since (FollowerCommit.java).
 *
 * The entries form a tree, and a log is its last entry. Entry 0 is the empty log.
 */

/* Each plan lists the memberships in order, as bit masks of servers. */
#define GROWTH 1
#define REPLACEMENT 2
#define TWO_REPLACEMENTS 3
#define THROUGH_TWO_VOTERS 4 /* breaks the rule of at least three voters */

#ifndef PLAN
#define PLAN REPLACEMENT
#endif
#if PLAN == GROWTH
#define SERVERS 5
#define CHANGES 2
hidden byte voters[3] = {7, 15, 31};
#elif PLAN == REPLACEMENT
#define SERVERS 4
#define CHANGES 2
hidden byte voters[3] = {7, 15, 14};
#elif PLAN == TWO_REPLACEMENTS
#define SERVERS 5
#define CHANGES 4
hidden byte voters[5] = {7, 15, 14, 30, 28};
#else
#define SERVERS 4
#define CHANGES 2
hidden byte voters[3] = {7, 6, 14};
#endif

#ifndef CANDIDACIES /* after the first leader's */
#define CANDIDACIES 1
#endif
#ifndef LEADERS /* the candidacies, from the first leader's on, that replicate once elected */
#define LEADERS (CANDIDACIES + 1)
#endif
#ifndef LOSSES /* restarts with an old or empty disk */
#define LOSSES 2
#endif
#ifndef SWITCHES /* entries that enable or disable the four-voter rule */
#define SWITCHES 0
#endif
#ifndef BARRIERS /* entries that neither start a term nor change the voters */
#define BARRIERS 1
#endif

/*
 * Each of these switches removes a rule, and the search must then find a violation:
 *   NO_REJOIN_RULE     a restarted server counts at once, as in plain Raft
 *   NO_OLD_MAJORITY    a promoted voter always counts toward the commit of its promotion
 *   REMOVED_RUNNING    a removed server keeps running after its removal is complete
 *   UNCHECKED_VOTERS   a change starts although a voter that stays lacks the last one
 * These need SWITCHES > 0:
 *   KEPT_SWITCH        the voters change while the four-voter rule is enabled
 *   EARLY_SWITCH       the promotion of a fourth voter enables the rule by itself
 */

#define TERMS (CANDIDACIES + 1)
#define MAX_ENTRIES 15
#define FIRST_LEADER 2

#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define ADD(mask, index) mask = mask | BIT(index)
#define DROP(mask, index) mask = mask & ~BIT(index)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define IS_MAJORITY(mask, all) (2 * COUNT((mask) & (all)) > COUNT(all))
#define CONTAINS(log, entry) HAS(ancestors[log], entry)
#define VOTERS_OF(log) voters[membership[log]]
/* Within a term, and along a log, later entries have higher numbers. */
#define RANK(log) (16 * entryTerm[log] + (log))
#define USES_RULE(log) (HAS(ruleEnabled, log) && COUNT(VOTERS_OF(log)) == 4)
#define HAS_FOUR(c) (SWITCHES > 0 && COUNT(VOTERS_OF(candidacyLog[c])) == 4)
#define KNOWN(c, s) (SERVERS * (c) + (s))

/* Entries. The ancestors of an entry include itself. */
byte entryCount;
short ancestors[MAX_ENTRIES];
byte entryTerm[MAX_ENTRIES];
byte membership[MAX_ENTRIES];
byte membershipEntry[MAX_ENTRIES];
byte switchEntry[MAX_ENTRIES];
short ruleEnabled;

/* Servers. */
byte serverTerm[SERVERS];
byte serverLog[SERVERS];
byte started, voted, unverified, lost;

/* Candidacies. Number 0 is the first leader's. */
byte candidacyCount, running, elected, needsEveryVoter;
byte owner[CANDIDACIES + 1];
byte candidacyTerm[CANDIDACIES + 1];
byte candidacyLog[CANDIDACIES + 1];
byte committed[CANDIDACIES + 1];
byte votes[CANDIDACIES + 1];
byte olderProcesses[CANDIDACIES + 1]; /* the servers whose current process it knows */
byte exempt[CANDIDACIES + 1]; /* the voters that it verifies without a commit */
byte acknowledged[SERVERS * (CANDIDACIES + 1)];
byte barrier[SERVERS * (CANDIDACIES + 1)];

byte committedMembership, completeMembership, lossCount, barrierCount, switchCount;

/* The choices of one step. */
byte s, c, choice, option;
bit assumptionHolds = 1;
hidden int i, j, holders, last, target;

inline choose(variable, first, limit) {
  variable = first;
  do
  :: variable < limit -> variable++
  :: break
  od;
  skip
}

inline forgetNonce(server) {
  for (j : 0 .. CANDIDACIES) { DROP(exempt[j], server); barrier[KNOWN(j, server)] = 0 };
  skip
}

inline markVerified(server) {
  DROP(unverified, server);
  DROP(lost, server);
  forgetNonce(server)
}

inline stepDown(server) {
  for (j : 0 .. CANDIDACIES) {
    if
    :: owner[j] == server -> DROP(running, j)
    :: else
    fi
  };
  skip
}

inline adoptTerm(newTerm) {
  stepDown(s);
  if
  :: newTerm > serverTerm[s] -> serverTerm[s] = newTerm; DROP(voted, s)
  :: else
  fi
}

/* The entry names every nonce that exists by now. */
inline appendEntry(newMembership) {
  last = candidacyLog[c];
  entryCount++;
  ancestors[entryCount] = ancestors[last] | BIT(entryCount);
  entryTerm[entryCount] = candidacyTerm[c];
  membership[entryCount] = newMembership;
  membershipEntry[entryCount] =
    (membership[entryCount] == membership[last] -> membershipEntry[last] : entryCount);
  switchEntry[entryCount] = switchEntry[last];
  ruleEnabled = ruleEnabled | (HAS(ruleEnabled, last) << entryCount);
#ifdef EARLY_SWITCH
  ruleEnabled = ruleEnabled | ((membership[entryCount] != membership[last]) << entryCount);
#endif
  candidacyLog[c] = entryCount;
  serverLog[owner[c]] = entryCount;
  acknowledged[KNOWN(c, owner[c])] = entryCount;
  for (i : 0 .. SERVERS - 1) {
    if
    :: HAS(unverified, i) && barrier[KNOWN(c, i)] == 0 -> barrier[KNOWN(c, i)] = entryCount
    :: else
    fi
  };
  skip
}

inline findHolders(entry) {
  holders = 0;
  for (i : 0 .. SERVERS - 1) { holders = holders | ((acknowledged[KNOWN(c, i)] >= entry) << i) };
  skip
}

inline grantVote() {
  ADD(voted, s);
  if
  :: HAS(needsEveryVoter, c) ->
       if
       :: s != owner[c] -> ADD(unverified, s)
       :: else
       fi;
       if
       :: HAS(olderProcesses[c], s) -> ADD(votes[c], s); ADD(exempt[c], s)
       :: else
       fi
  :: else ->
       target = (USES_RULE(candidacyLog[c]) -> BIT(s) : BIT(s) & ~unverified);
       votes[c] = votes[c] | (HAS_FOUR(c) -> target & olderProcesses[c] : target)
  fi;
  target = VOTERS_OF(candidacyLog[c]);
  if
  :: (HAS(needsEveryVoter, c) -> (votes[c] & target) == target : IS_MAJORITY(votes[c], target)) ->
       ADD(elected, c);
       olderProcesses[c] = BIT(SERVERS) - 1;
       if
       :: !USES_RULE(candidacyLog[c]) -> markVerified(owner[c])
       :: else
       fi;
       appendEntry(membership[last])
  :: else
  fi
}

inline startCandidacy() {
  adoptTerm(choice);
  candidacyCount++;
  c = candidacyCount;
  owner[c] = s;
  ADD(running, c);
  needsEveryVoter = needsEveryVoter | (option << c);
  candidacyTerm[c] = choice;
  candidacyLog[c] = serverLog[s];
  olderProcesses[c] = (option || SWITCHES > 0 -> BIT(SERVERS) - 1 : 0);
  grantVote()
}

inline completeChange() {
  last = committed[c];
  findHolders(membershipEntry[last]);
  if
  :: membership[last] > completeMembership && (holders & VOTERS_OF(last)) == VOTERS_OF(last) ->
       completeMembership = membership[last];
#ifndef REMOVED_RUNNING
       holders = 0;
       for (i : 0 .. completeMembership) { holders = holders | voters[i] };
       for (i : 0 .. SERVERS - 1) {
         if
         :: HAS(holders & ~VOTERS_OF(last), i) ->
              DROP(started, i);
              stepDown(i);
              markVerified(i);
              serverLog[i] = 0;
              serverTerm[i] = 0
         :: else
         fi
       };
#endif
       skip
  :: else
  fi
}

inline acceptEntries() {
  adoptTerm(candidacyTerm[c]);
  serverLog[s] = (CONTAINS(serverLog[s], choice) -> serverLog[s] : choice);
  last = barrier[KNOWN(c, s)];
  if
  :: last > 0 && last <= choice && (HAS(exempt[c], s) || last <= committed[c]) -> markVerified(s)
  :: else
  fi;
  if
  :: (!HAS(unverified, s) || USES_RULE(candidacyLog[c])) && HAS(running, c) &&
       (!HAS_FOUR(c) || HAS(olderProcesses[c], s)) && choice > acknowledged[KNOWN(c, s)] ->
       acknowledged[KNOWN(c, s)] = choice;
       findHolders(choice);
#ifndef NO_OLD_MAJORITY
       if
       :: membership[choice] > committedMembership && COUNT(VOTERS_OF(choice)) % 2 == 1 ->
            holders = holders & voters[committedMembership]
       :: else
       fi;
#endif
       if
       :: entryTerm[choice] == candidacyTerm[c] && choice > committed[c] &&
            IS_MAJORITY(holders, VOTERS_OF(candidacyLog[c])) ->
            committed[c] = choice;
            committedMembership =
              (membership[choice] > committedMembership -> membership[choice] : committedMembership)
       :: else
       fi;
       completeChange()
  :: else
  fi;
  if
  :: COUNT(VOTERS_OF(choice)) == 3 && HAS(VOTERS_OF(choice), s) && !HAS(unverified, s) &&
       entryTerm[committed[c]] == candidacyTerm[c] && committed[c] >= membershipEntry[choice] &&
       choice > committed[c] -> committed[c] = choice
  :: else
  fi
}

/* The leader of c connects to the current process of s. */
inline meetProcess() {
  ADD(olderProcesses[c], s);
  for (i : 0 .. SERVERS - 1) {
    acknowledged[KNOWN(c, i)] = (i == owner[c] || !HAS_FOUR(c) -> acknowledged[KNOWN(c, i)] : 0)
  };
  skip
}

/* Only a complete membership enables the rule. */
inline tryToSwitchRule() {
  findHolders(membershipEntry[candidacyLog[c]]);
  if
  :: USES_RULE(candidacyLog[c]) || (VOTERS_OF(candidacyLog[c]) & ~holders) == 0 ->
       switchCount++;
       appendEntry(membership[last]);
       ruleEnabled = ruleEnabled ^ BIT(entryCount);
       switchEntry[entryCount] = entryCount
  :: else
  fi
}

#define LAST_CHANGE(log) \
  (switchEntry[log] > membershipEntry[log] -> switchEntry[log] : membershipEntry[log])

inline tryToChangeVoters() {
  target = voters[membership[candidacyLog[c]] + 1];
  last = LAST_CHANGE(candidacyLog[c]);
  findHolders(last);
#ifdef UNCHECKED_VOTERS
  holders = target;
#endif
  if
  :: HAS(target, owner[c]) && (target & VOTERS_OF(candidacyLog[c]) & ~holders) == 0 ->
       for (i : 0 .. SERVERS - 1) {
         if
         :: HAS(target & ~started, i) ->
              ADD(started, i);
              serverTerm[i] = candidacyTerm[c];
              serverLog[i] = candidacyLog[c]
         :: else
         fi
       };
       appendEntry(membership[last] + 1)
  :: else
  fi
}

/* The disk holds any earlier log, no vote, and the lowest term that fits. */
inline loseData() {
  lossCount++;
  stepDown(s);
  forgetNonce(s);
  for (i : 0 .. CANDIDACIES) { DROP(olderProcesses[i], s) };
#ifndef NO_REJOIN_RULE
  ADD(unverified, s);
#endif
  ADD(lost, s);
  DROP(voted, s);
  serverTerm[s] = entryTerm[choice];
  serverLog[s] = choice
}

inline checkSafety() {
  for (i : completeMembership .. committedMembership) {
    assumptionHolds =
      assumptionHolds &&
      ((i < committedMembership && (voters[i] & ~voters[i + 1]) == 0) ||
       COUNT(lost & voters[i]) <= 1 || 2 * COUNT(lost & voters[i]) < COUNT(voters[i]))
  };
  for (i : 0 .. candidacyCount) {
    for (j : 0 .. candidacyCount) {
      if
      :: assumptionHolds && i != j && HAS(elected, i) && HAS(elected, j) ->
           assert(candidacyTerm[i] != candidacyTerm[j]);
           assert(candidacyTerm[j] < candidacyTerm[i] || CONTAINS(candidacyLog[j], committed[i]))
      :: else
      fi
    }
  };
  skip
}

/* Clears what can no longer matter. */
inline normalizeState() {
  for (i : 0 .. candidacyCount) {
    if
    :: !HAS(running, i) || HAS(elected, i) ->
         votes[i] = 0;
         olderProcesses[i] = (SWITCHES > 0 && HAS(running, i) -> olderProcesses[i] : 0);
         DROP(needsEveryVoter, i)
    :: else
    fi;
    for (j : 0 .. SERVERS - 1) {
      last = acknowledged[KNOWN(i, j)];
      target = membershipEntry[committed[i]];
      acknowledged[KNOWN(i, j)] =
        (!HAS(running, i) || last < target -> 0 :
           (last > committed[i] -> last :
              (last < LAST_CHANGE(committed[i]) -> target : LAST_CHANGE(committed[i]))))
    }
  };
  skip
}

#define IS_LEADING (HAS(running, c) && HAS(elected, c) && owner[c] == s && c < LEADERS)
#define IS_SETTLED \
  (IS_LEADING && !HAS(unverified, s) && entryTerm[committed[c]] == candidacyTerm[c] \
   && committed[c] >= membershipEntry[candidacyLog[c]])
#ifdef KEPT_SWITCH
#define IS_RULE_DISABLED 1
#else
#define IS_RULE_DISABLED (!USES_RULE(candidacyLog[c]) && committed[c] >= switchEntry[candidacyLog[c]])
#endif
#define MAY_CHANGE IS_SETTLED && membership[candidacyLog[c]] < CHANGES && IS_RULE_DISABLED
#define LEADER_BARRIER barrier[KNOWN(c, s)]
#define MAY_VOTE \
  HAS(running, c) && !HAS(elected, c) && HAS(VOTERS_OF(candidacyLog[c]), s) \
  && (serverTerm[s] < candidacyTerm[c] || (serverTerm[s] == candidacyTerm[c] && !HAS(voted, s))) \
  && RANK(serverLog[s]) <= RANK(candidacyLog[c])

active proctype cluster() {
  d_step {
    entryCount = 1;
    ancestors[0] = 1;
    ancestors[1] = 3;
    entryTerm[1] = 1;
    membershipEntry[1] = 1;
    started = voters[0];
    voted = voters[0];
    for (i : 0 .. 2) { serverTerm[i] = 1; serverLog[i] = 1; acknowledged[i] = 1 };
    running = 1;
    elected = 1;
    owner[0] = FIRST_LEADER;
    candidacyTerm[0] = 1;
    candidacyLog[0] = 1;
    olderProcesses[0] = (SWITCHES > 0 -> BIT(SERVERS) - 1 : 0);
    committed[0] = 1
  };
end:
  do
  :: atomic {
       assumptionHolds;
       choose(s, 0, SERVERS - 1);
       if
       :: !HAS(started, s) -> goto next
       :: else
       fi;
       if
       :: candidacyCount < CANDIDACIES && serverTerm[s] < TERMS && serverLog[s] > 0 &&
            HAS(VOTERS_OF(serverLog[s]), s) ->
            choose(choice, serverTerm[s] + 1, TERMS);
            if
            :: USES_RULE(serverLog[s]) -> option = 0
            :: else -> choose(option, HAS(unverified, s), 1)
            fi;
            d_step { startCandidacy() }
       :: lossCount < LOSSES ->
            choose(choice, 0, serverLog[s]);
            if
            :: CONTAINS(serverLog[s], choice) -> d_step { loseData() }
            :: else -> goto next
            fi
       :: choose(c, 0, candidacyCount);
            if
            :: MAY_CHANGE -> d_step { tryToChangeVoters() }
            :: IS_SETTLED && HAS_FOUR(c) && switchCount < SWITCHES -> d_step { tryToSwitchRule() }
            :: IS_LEADING && LEADER_BARRIER > 0 && LEADER_BARRIER <= committed[c] ->
                 d_step { markVerified(s) }
            :: SWITCHES > 0 && HAS(running, c) && HAS(elected, c) && !HAS(olderProcesses[c], s) ->
                 d_step { meetProcess() }
            :: IS_LEADING && barrierCount < BARRIERS && unverified != 0 ->
                 d_step { barrierCount++; appendEntry(membership[last]) }
            :: MAY_VOTE -> d_step { adoptTerm(candidacyTerm[c]); grantVote() }
            :: HAS(elected, c) && c < LEADERS && owner[c] != s && serverTerm[s] <= candidacyTerm[c] ->
                 choose(choice, 1, candidacyLog[c]);
                 if
                 :: CONTAINS(candidacyLog[c], choice) -> d_step { acceptEntries() }
                 :: else -> goto next
                 fi
            :: else -> goto next
            fi
       fi;
       d_step { checkSafety(); normalizeState() };
next:  s = 0; c = 0; choice = 0; option = 0
     }
  od
}
