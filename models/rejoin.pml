/*
 * Raft with the rejoin rule (RejoinGate.java), on servers whose disks may be rolled back or wiped.
 * Run it with models/check-rejoin.sh.
 *
 * Checked: one leader per term, and every leader holds all entries committed in earlier terms.
 * Assumed: at any time, only a minority has lost data and is not verified again yet.
 *
 * Messages are not stored. Instead, a candidacy keeps its request and, once elected, its log, and a
 * server may act on either at any later time; entries outlive their leader. A vote or an
 * acknowledgment stays counted after its sender has lost its disk, like a delayed reply. Pre-votes,
 * rejections and timeouts only prevent steps, so they are left out. Membership is fixed.
 *
 * A server's state names no other server, so sorting the servers removes symmetric states.
 */

/* Bounds, set with -D. CANDIDACIES, TERMS and ENTRIES are at most 3. */
#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef CANDIDACIES
#define CANDIDACIES 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef LOSSES /* restarts with an old or empty disk */
#define LOSSES 2
#endif
#ifndef REBOOTS /* restarts with an intact disk but no proof of that */
#define REBOOTS 1
#endif

/*
 * Each of these switches removes a part of the rule, and the search must then find a violation:
 *   NO_RULE               a restarted server counts at once, as in plain Raft
 *   UNCOMMITTED_BARRIER   holding the leader's new entry verifies a server before it is committed
 *   UNBOUND_NONCE         an election by every voter accepts a nonce newer than the candidacy
 *   UNVERIFIED_CANDIDATE  a majority of verified voters elects an unverified candidate
 */

#define MAJORITY (VOTERS / 2 + 1)

/* A log is a number with two bits per entry, which name the candidacy that appended it. */
#define LENGTH(log) ((log) > 15 -> 3 : ((log) > 3 -> 2 : ((log) > 0 -> 1 : 0)))
#define PREFIX(log, length) ((log) & ((1 << (2 * (length))) - 1))
#define LAST_TERM(log) ((log) == 0 -> 0 : candidacyTerm[(log) >> (2 * LENGTH(log) - 2)])
#define RANK(log) (4 * LAST_TERM(log) + LENGTH(log))

/* A server is two words of bit fields: word, shift, mask. */
#define TERM server, 0, 3
#define VOTED server, 2, 1
#define LOG server, 3, 63
#define UNVERIFIED server, 9, 1
#define HAS_LOST_DATA server, 10, 1
#define OWN_CANDIDACY server, 11, 3
/* What candidacy c knows about the server. */
#define VOTE(c) known, 7 * (c) - 7, 3
#define NONCE_PRECEDES(c) known, 7 * (c) - 5, 1
#define ACKNOWLEDGED(c) known, 7 * (c) - 4, 3
#define BARRIER(c) known, 7 * (c) - 2, 3
#define KNOWLEDGE(c) known, 7 * (c) - 7, 127

#define VERIFIED_VOTE 1
#define UNVERIFIED_VOTE 2

#define GET_FIELD(s, word, shift, mask) ((word[s] >> (shift)) & mask)
#define SET_FIELD(s, value, word, shift, mask) \
  word[s] = (word[s] & ~(mask << (shift))) | ((value) << (shift))
#define GET(s, field) GET_FIELD(s, field)
#define SET(s, field, value) SET_FIELD(s, value, field)

short server[VOTERS];
int known[VOTERS];

/* Candidacies are numbered from 1. */
byte candidacyCount;
byte candidacyTerm[CANDIDACIES + 1];
byte candidacyLog[CANDIDACIES + 1];
byte initialLength[CANDIDACIES + 1];
byte commitIndex[CANDIDACIES + 1];
bit running[CANDIDACIES + 1];
bit elected[CANDIDACIES + 1];
bit electedByAll[CANDIDACIES + 1];
byte lossCount, rebootCount;

/* The choices of one step. */
byte s, c, term, length;
hidden int i, j, k, owner, count, allCount, temporary;

inline markVerified(target) {
  SET(target, UNVERIFIED, 0);
  SET(target, HAS_LOST_DATA, 0);
  forgetNonce(target)
}

inline forgetNonce(target) {
  for (k : 1 .. CANDIDACIES) {
    SET(target, NONCE_PRECEDES(k), 0);
    SET(target, BARRIER(k), 0)
  };
  skip
}

inline stepDown() {
  running[GET(s, OWN_CANDIDACY)] = 0;
  SET(s, OWN_CANDIDACY, 0)
}

inline adoptTerm(newTerm) {
  stepDown();
  if
  :: newTerm > GET(s, TERM) -> SET(s, TERM, newTerm); SET(s, VOTED, 0)
  :: else
  fi
}

inline grantVote() {
  SET(s, VOTED, 1);
#ifdef UNBOUND_NONCE
  SET(s, NONCE_PRECEDES(c), GET(s, UNVERIFIED));
#endif
  if
  :: !GET(s, UNVERIFIED) -> SET(s, VOTE(c), VERIFIED_VOTE)
  :: GET(s, NONCE_PRECEDES(c)) -> SET(s, VOTE(c), UNVERIFIED_VOTE)
  :: else
  fi
}

inline startCandidacy() {
  adoptTerm(term);
  candidacyCount++;
  c = candidacyCount;
  SET(s, OWN_CANDIDACY, c);
  running[c] = 1;
  candidacyTerm[c] = term;
  candidacyLog[c] = GET(s, LOG);
  initialLength[c] = LENGTH(candidacyLog[c]);
  for (i : 0 .. VOTERS - 1) { SET(i, NONCE_PRECEDES(c), GET(i, UNVERIFIED)) };
  grantVote()
}

inline countVotes() {
  count = 0;
  allCount = 0;
  for (i : 0 .. VOTERS - 1) {
    count = count + (GET(i, VOTE(c)) == VERIFIED_VOTE);
    allCount = allCount + (GET(i, VOTE(c)) != 0);
    owner = (GET(i, OWN_CANDIDACY) == c -> i : owner)
  };
  if
  :: allCount == VOTERS -> electedByAll[c] = 1; elected[c] = 1; markVerified(owner)
#ifdef UNVERIFIED_CANDIDATE
  :: allCount < VOTERS && count >= MAJORITY -> elected[c] = 1; markVerified(owner)
#else
  :: allCount < VOTERS && count >= MAJORITY && !GET(owner, UNVERIFIED) -> elected[c] = 1
#endif
  :: else
  fi
}

/* The new entry is also the barrier for every nonce that exists by now. */
inline appendEntry() {
  length = LENGTH(candidacyLog[c]) + 1;
  candidacyLog[c] = candidacyLog[c] | (c << (2 * length - 2));
  SET(s, LOG, candidacyLog[c]);
  SET(s, ACKNOWLEDGED(c), length);
  for (i : 0 .. VOTERS - 1) {
    if
    :: GET(i, UNVERIFIED) && GET(i, BARRIER(c)) == 0 -> SET(i, BARRIER(c), length)
    :: else
    fi
  };
  skip
}

#ifdef UNCOMMITTED_BARRIER
#define BARRIER_LIMIT length
#else
#define BARRIER_LIMIT (length < commitIndex[c] -> length : commitIndex[c])
#endif

inline acceptEntries() {
  adoptTerm(candidacyTerm[c]);
  if
  :: PREFIX(GET(s, LOG), length) != PREFIX(candidacyLog[c], length) ->
       SET(s, LOG, PREFIX(candidacyLog[c], length))
  :: else
  fi;
  if
  :: (GET(s, BARRIER(c)) > 0 && GET(s, BARRIER(c)) <= BARRIER_LIMIT) ||
       (electedByAll[c] && GET(s, NONCE_PRECEDES(c)) && length > initialLength[c]) ->
       markVerified(s)
  :: else
  fi;
  if
  :: !GET(s, UNVERIFIED) && running[c] && length > initialLength[c] &&
       length > GET(s, ACKNOWLEDGED(c)) ->
       SET(s, ACKNOWLEDGED(c), length);
       count = 0;
       for (i : 0 .. VOTERS - 1) { count = count + (GET(i, ACKNOWLEDGED(c)) >= length) };
       commitIndex[c] = (count >= MAJORITY && length > commitIndex[c] -> length : commitIndex[c])
  :: else
  fi
}

inline restartServer() {
  stepDown();
  forgetNonce(s);
#ifndef NO_RULE
  SET(s, UNVERIFIED, 1)
#else
  skip
#endif
}

/* The disk holds any prefix of any earlier log, no vote, and the lowest term that fits. */
inline loseData() {
  term = LAST_TERM(PREFIX(candidacyLog[c], length));
  count = 0;
  for (i : 0 .. VOTERS - 1) { count = count + (i != s && GET(i, HAS_LOST_DATA)) };
  if
  :: count + 1 < MAJORITY && term <= GET(s, TERM) ->
       lossCount++;
       restartServer();
       SET(s, HAS_LOST_DATA, 1);
       SET(s, TERM, term);
       SET(s, VOTED, 0);
       SET(s, LOG, PREFIX(candidacyLog[c], length))
  :: else
  fi
}

inline checkSafety() {
  for (i : 1 .. candidacyCount) {
    for (j : 1 .. candidacyCount) {
      assert(i == j || !elected[i] || !elected[j] || candidacyTerm[i] != candidacyTerm[j]);
      assert(!elected[j] || candidacyTerm[j] <= candidacyTerm[i] ||
             PREFIX(candidacyLog[j], commitIndex[i]) == PREFIX(candidacyLog[i], commitIndex[i]))
    }
  }
}

/* Clears what can no longer matter, and sorts the servers. */
inline normalizeState() {
  for (k : 1 .. candidacyCount) {
    count = 0;
    for (i : 0 .. VOTERS - 1) { count = count + GET(i, NONCE_PRECEDES(k)) };
    electedByAll[k] = electedByAll[k] && count > 0;
    for (i : 0 .. VOTERS - 1) {
      if
      :: !running[k] && !elected[k] -> SET(i, KNOWLEDGE(k), 0)
      :: else
      fi;
      if
      :: !running[k] || electedByAll[k] || (elected[k] && count == 0) -> SET(i, VOTE(k), 0)
      :: else
      fi;
      if
      :: !running[k] || GET(i, ACKNOWLEDGED(k)) <= commitIndex[k] -> SET(i, ACKNOWLEDGED(k), 0)
      :: else
      fi
    };
    if
    :: !running[k] && !elected[k] -> candidacyTerm[k] = 0; candidacyLog[k] = 0; initialLength[k] = 0
    :: else
    fi
  };
  for (i : 1 .. VOTERS - 1) {
    j = i;
    do
    :: j > 0 && (server[j - 1] > server[j] ||
                 (server[j - 1] == server[j] && known[j - 1] > known[j])) ->
         temporary = server[j]; server[j] = server[j - 1]; server[j - 1] = temporary;
         temporary = known[j]; known[j] = known[j - 1]; known[j - 1] = temporary;
         j--
    :: else -> break
    od
  };
  skip
}

inline choose(variable, first, last) {
  variable = first;
  do
  :: variable < last -> variable++
  :: break
  od;
  skip
}

#define MAY_VOTE \
  running[c] && (GET(s, TERM) < candidacyTerm[c] || (GET(s, TERM) == candidacyTerm[c] && !GET(s, VOTED))) \
  && RANK(GET(s, LOG)) <= RANK(PREFIX(candidacyLog[c], initialLength[c]))

active proctype cluster() {
  do
  :: atomic {
       choose(s, 0, VOTERS - 1);
       if
       :: candidacyCount < CANDIDACIES && GET(s, TERM) < TERMS ->
            choose(term, GET(s, TERM) + 1, TERMS);
            d_step { startCandidacy() }
       :: elected[GET(s, OWN_CANDIDACY)] && LENGTH(GET(s, LOG)) < ENTRIES ->
            d_step { c = GET(s, OWN_CANDIDACY); appendEntry() }
       :: candidacyCount > 0 ->
            choose(c, 1, candidacyCount);
            if
            :: MAY_VOTE -> d_step { adoptTerm(candidacyTerm[c]); grantVote(); countVotes() }
            :: elected[c] && GET(s, OWN_CANDIDACY) != c && GET(s, TERM) <= candidacyTerm[c] ->
                 choose(length, 0, LENGTH(candidacyLog[c]));
                 d_step { acceptEntries() }
            :: lossCount < LOSSES ->
                 choose(length, 0, LENGTH(candidacyLog[c]));
                 d_step { loseData() }
            :: else -> goto next
            fi
       :: rebootCount < REBOOTS -> d_step { rebootCount++; restartServer() }
       :: else -> goto next
       fi;
       d_step { checkSafety(); normalizeState() };
next:  s = 0; c = 0; term = 0; length = 0
     }
  od
}
