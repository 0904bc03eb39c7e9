/*
 * Raft with the rejoin rule (RejoinGate.java) and the old-disk fence (DiskFence.java), on servers
 * whose disks may be rolled back or wiped, or return with a valid marker after they were replaced.
 * Run it with models/check-rejoin.sh.
 *
 * Checked: one leader per term, and every leader holds all entries committed in earlier terms.
 * With RECOVERY, also that no server is elected and no entry is committed after 'member recover'. If a
 * minority runs behind a partition meanwhile (PARTITIONED), its delayed messages may still complete
 * an election or a commit, so the check is then that no more servers than those are ever verified.
 * Assumed: at any time, only a minority has lost data and is not verified again yet. A server
 * that returns to an old disk has lost data, although its marker lets it start verified.
 *
 * Messages are not stored. Instead, a candidacy keeps its request and, once elected, its log, and a
 * server may act on either at any later time; entries outlive their leader. A vote or an
 * acknowledgment stays counted after its sender has lost its disk, like a delayed reply. Pre-votes,
 * rejections and timeouts only prevent steps, so they are left out. Membership is fixed.
 *
 * A leader reads a follower's replies from one connection at a time (PeerNetwork.java), so its
 * barriers name that follower's nonces in order.
 *
 * Nonces have values only after their server has moved. Earlier ones all count as 0, which can only
 * suppress the fence; on a server without an old disk, the fence has the effect of a reboot.
 *
 * With four voters, a candidacy may also use the four-voter rule (FourVoterRule.java), and every
 * leader counts unverified voters. That covers any mixture of logs that enable and disable the rule.
 *
 * Of three voters, a verified follower commits the entries of its leader's term that both hold, even
 * if that leader has ended since (FollowerCommit.java). The leader's message reaches only a process
 * that has answered its hello.
 *
 * With DEPOSITS, a server moves its marker to a peer (MarkerDeposit.java), and may later be rolled
 * back to the disk that names the token.
 *
 * A verified server whose marker expires is verified again once every other voter has replied, and
 * one as a verified witness, unless it has voted or appended meanwhile (WitnessSearch.java).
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
#ifndef PAUSES /* pauses of a process that outlast its marker (MarkerExpiry.java) */
#define PAUSES 0
#endif
#ifndef RECOVERY /* 1 lets 'member recover' run once, while every server is down or paused */
#define RECOVERY 0
#endif
#ifndef PARTITIONED /* servers that run throughout the recovery, unknown to it */
#define PARTITIONED 0
#endif
#ifndef MOVES /* losses or reboots that leave the old disk and its marker on another machine */
#define MOVES 0
#endif
#ifndef DEPOSITS /* 1 lets one clean shutdown deposit its marker */
#define DEPOSITS 0
#endif
#ifndef RETURNS /* restarts on such a machine */
#define RETURNS MOVES
#endif

/*
 * Each of these switches removes a part of the rule, and the search must then find a violation:
 *   NO_RULE               a restarted server counts at once, as in plain Raft
 *   UNCOMMITTED_BARRIER   holding the leader's new entry verifies a server before it is committed
 *   UNBOUND_NONCE         an election by every voter accepts a nonce newer than the candidacy
 *   UNVERIFIED_CANDIDATE  a majority of verified voters elects an unverified candidate
 *   UNVERIFIED_COMMIT     an unverified follower commits the entries that it and its leader hold
 * These need MOVES > 0:
 *   NO_FENCE              a server never compares nonces
 *   NO_VOTE_FENCE         it does not compare them before it grants a vote
 *   NO_APPEND_FENCE       it does not compare them before it appends entries
 *   KEPT_VERIFICATION     a voter stays verified in an election by every voter
 *   UNBOUND_ASSIGNMENT    a process newer than the candidacy takes its assigned nonce (MOVES=2)
 *   RELAYED_COMMIT        a process commits for a leader that ended before its start (MOVES=2)
 * These need RECOVERY=1:
 *   NO_EXPIRY             a marker outlasts the recovery
 *   KEPT_NONCE            an unverified server keeps its nonce when its marker expires
 *   NO_RETIREMENT         the survivor can start again
 *   STALE_WITNESS         the replies count after another expiry
 *   SINGLE_WITNESS        the witness suffices, without the other voters' replies (PARTITIONED=1)
 * These need PAUSES > 0:
 *   WITNESS_AFTER_RESTART a witness verifies a server whose marker no longer proves its disk
 *   LATE_WITNESS          a witness verifies a server that has taken part in Raft (MOVES=1)
 * These need VOTERS=4:
 *   VERIFIED_BY_ELECTION  any three that elect are verified, as after an election by every voter
 *   UNBOUND_VOTE          the vote of a process that is newer than the candidacy counts
 *   KEPT_ACKNOWLEDGMENTS  a leader that meets a new process keeps the others' acknowledgments
 *   ONE_EXCLUDED_VOTER    a recovery excludes only the survivor (RECOVERY=1)
 * These need DEPOSITS=1:
 *   COPIED_MARKER         the server may also start on its own marker
 *   REPEATED_WITHDRAWAL   the holder keeps the token that it has returned
 *   LATE_WITHDRAWAL       a server withdraws the token after it has taken part in Raft
 */

#ifdef NO_FENCE
#define NO_VOTE_FENCE
#define NO_APPEND_FENCE
#endif

#define MAJORITY (VOTERS / 2 + 1)
#define FOUR (VOTERS == 4)
#define IS_STOPPED (recovered && !PARTITIONED)

/* The kinds of candidacy. */
#define VERIFIED_MAJORITY 0
#define EVERY_VOTER 1
#define ANY_THREE 2

/* A log is a number with two bits per entry, which name the candidacy that appended it. */
#define LENGTH(log) ((log) > 15 -> 3 : ((log) > 3 -> 2 : ((log) > 0 -> 1 : 0)))
#define PREFIX(log, length) ((log) & ((1 << (2 * (length))) - 1))
#define LAST_TERM(log) ((log) == 0 -> 0 : candidacyTerm[(log) >> (2 * LENGTH(log) - 2)])
#define RANK(log) (4 * LAST_TERM(log) + LENGTH(log))

/* A server is three words of bit fields: word, shift, mask. */
#define TERM server, 0, 3
#define VOTED server, 2, 1
#define LOG server, 3, 63
#define DISK server, 0, 511 /* the three fields above */
#define UNVERIFIED server, 9, 1
#define HAS_LOST_DATA server, 10, 1
#define OWN_CANDIDACY server, 11, 3
#define HAS_MOVED server, 13, 1
#define HAS_OLD_DISK server, 14, 1
#define OLD_DISK server, 15, 511
#define NONCE server, 24, 7 /* 0 until a barrier names the current nonce */
#define NONCE_COUNT server, 27, 7
#define RETIRED server, 30, 1
/* What candidacy c knows about the server. */
#define VOTE(c) known, 7 * (c) - 7, 1
#define PROCESS_PRECEDES(c) known, 7 * (c) - 6, 1 /* c knows this process's ID */
#define NONCE_ACCEPTED(c) known, 7 * (c) - 5, 1 /* it precedes c, or c has assigned it */
#define ACKNOWLEDGED(c) known, 7 * (c) - 4, 3
#define BARRIER(c) known, 7 * (c) - 2, 3
#define KNOWLEDGE(c) known, 7 * (c) - 7, 127
#define HAS_DEPOSITED known, 21, 1
#define AWAITS_TOKEN known, 22, 1 /* its disk names the token */
#define HOLDS_TOKEN known, 23, 1
#define AWAITS_WITNESS known, 24, 1 /* its marker has expired, but proves its disk */
#define HAS_WITNESS known, 25, 1 /* a reply is on its way */
/* Of three voters: this process led as c or started after c ended, so c never connected to it. */
#define LACKS_CONNECTION(c) known, 25 + (c), 1
#define HAS_EVERY_REPLY known, 29, 1 /* every other voter has replied, verified or not */
/* The server's nonce in the entry that candidacy c appended at an index, or 0. */
#define LOGGED_NONCE(c, index) logged, 9 * (c) + 3 * (index) - 12, 7

#define GET_FIELD(s, word, shift, mask) ((word[s] >> (shift)) & mask)
#define SET_FIELD(s, value, word, shift, mask) \
  word[s] = (word[s] & ~(mask << (shift))) | ((value) << (shift))
#define GET(s, field) GET_FIELD(s, field)
#define SET(s, field, value) SET_FIELD(s, value, field)

#define NONCE_AT(log, index) \
  (LENGTH(log) < index -> 0 : GET(s, LOGGED_NONCE(((log) >> (2 * index - 2)) & 3, index)))
#define LAST_NONCE(log) \
  (NONCE_AT(log, 3) -> NONCE_AT(log, 3) : (NONCE_AT(log, 2) -> NONCE_AT(log, 2) : NONCE_AT(log, 1)))

int server[VOTERS];
int known[VOTERS];
int logged[VOTERS];

/* Candidacies are numbered from 1. */
byte candidacyCount;
byte candidacyTerm[CANDIDACIES + 1];
byte candidacyLog[CANDIDACIES + 1];
byte initialLength[CANDIDACIES + 1];
byte commitIndex[CANDIDACIES + 1];
bit running[CANDIDACIES + 1];
bit elected[CANDIDACIES + 1];
bit needsEveryVoter[CANDIDACIES + 1];
bit acceptsAnyThree[CANDIDACIES + 1];
byte lossCount, rebootCount, pauseCount, moveCount, returnCount, depositCount;
short depositedDisk;
bit recovered;

/* The choices of one step. */
byte s, c, term, length, option, partitionedSet;
hidden int i, j, k, owner, count, temporary, otherLog, otherNonce;

inline markVerified(target) {
  SET(target, UNVERIFIED, 0);
  SET(target, HAS_LOST_DATA, 0);
  forgetNonce(target)
}

inline forgetNonce(target) {
  SET(target, NONCE, 0);
  for (k : 1 .. CANDIDACIES) {
    SET(target, NONCE_ACCEPTED(k), 0);
    SET(target, BARRIER(k), 0)
  };
  skip
}

inline stepDown() {
  running[GET(s, OWN_CANDIDACY)] = 0;
  SET(s, OWN_CANDIDACY, 0)
}

inline endWitnessWait() {
  SET(s, AWAITS_WITNESS, 0);
  SET(s, HAS_EVERY_REPLY, 0);
  SET(s, HAS_WITNESS, 0)
}

inline adoptTerm(newTerm) {
  stepDown();
#ifndef LATE_WITNESS
  endWitnessWait();
#endif
#ifndef LATE_WITHDRAWAL
  SET(s, AWAITS_TOKEN, 0);
#endif
  if
  :: newTerm > GET(s, TERM) -> SET(s, TERM, newTerm); SET(s, VOTED, 0)
  :: else
  fi
}

#define INITIAL_LOG(c) PREFIX(candidacyLog[c], initialLength[c])

inline checkFenceBeforeGrant() {
#ifndef NO_VOTE_FENCE
  otherLog = INITIAL_LOG(c);
  otherNonce = LAST_NONCE(otherLog);
  otherLog = GET(s, LOG);
  if
  :: otherNonce != 0 && otherNonce != LAST_NONCE(otherLog) -> SET(s, UNVERIFIED, 1)
  :: else
  fi;
#endif
  skip
}

/* It fences only if both the check of each entry and that of a store copy's manifest would. */
inline checkFenceBeforeAppend() {
#ifndef NO_APPEND_FENCE
  otherLog = PREFIX(candidacyLog[c], length);
  otherNonce = LAST_NONCE(otherLog);
  count = length;
  do
  :: PREFIX(otherLog, count) != PREFIX(GET(s, LOG), count) -> count--
  :: else -> break
  od;
  temporary = PREFIX(otherLog, count);
  otherLog = GET(s, LOG);
  if
  :: otherNonce != LAST_NONCE(temporary) && otherNonce != LAST_NONCE(otherLog) ->
       SET(s, UNVERIFIED, 1)
  :: else
  fi;
#endif
  skip
}

#ifdef UNBOUND_VOTE
#define IS_BOUND 1
#else
#define IS_BOUND (!FOUR || GET(s, PROCESS_PRECEDES(c)))
#endif

inline grantVote() {
  SET(s, VOTED, 1);
#ifdef UNBOUND_NONCE
  SET(s, NONCE_ACCEPTED(c), needsEveryVoter[c] && GET(s, UNVERIFIED));
#endif
#ifndef KEPT_VERIFICATION
  if
  :: needsEveryVoter[c] && !GET(s, UNVERIFIED) && GET(s, OWN_CANDIDACY) != c ->
       SET(s, UNVERIFIED, 1);
#ifdef UNBOUND_ASSIGNMENT
       SET(s, NONCE_ACCEPTED(c), 1)
#else
       SET(s, NONCE_ACCEPTED(c), GET(s, PROCESS_PRECEDES(c)))
#endif
  :: else
  fi;
#endif
  if
  :: IS_BOUND && (!GET(s, UNVERIFIED) || GET(s, NONCE_ACCEPTED(c)) || acceptsAnyThree[c]) ->
       SET(s, VOTE(c), 1);
#ifdef VERIFIED_BY_ELECTION
       SET(s, NONCE_ACCEPTED(c), GET(s, UNVERIFIED))
#endif
  :: else
  fi
}

/* The pre-vote's result, which may be stale, is the option. */
inline startCandidacy() {
  adoptTerm(term);
  candidacyCount++;
  c = candidacyCount;
  SET(s, OWN_CANDIDACY, c);
  running[c] = 1;
  needsEveryVoter[c] = (option == EVERY_VOTER);
  acceptsAnyThree[c] = (option == ANY_THREE);
  candidacyTerm[c] = term;
  candidacyLog[c] = GET(s, LOG);
  initialLength[c] = LENGTH(candidacyLog[c]);
  for (i : 0 .. VOTERS - 1) {
    SET(i, PROCESS_PRECEDES(c), needsEveryVoter[c] || FOUR);
    SET(i, NONCE_ACCEPTED(c), needsEveryVoter[c] && GET(i, UNVERIFIED))
  };
  grantVote()
}

inline countVotes() {
  count = 0;
  for (i : 0 .. VOTERS - 1) {
    count = count + GET(i, VOTE(c));
    owner = (GET(i, OWN_CANDIDACY) == c -> i : owner)
  };
  if
  :: count == VOTERS && needsEveryVoter[c] -> elected[c] = 1; markVerified(owner)
  :: count >= MAJORITY && !needsEveryVoter[c] ->
       elected[c] = 1;
       SET(owner, UNVERIFIED, acceptsAnyThree[c] && GET(owner, UNVERIFIED));
#ifdef VERIFIED_BY_ELECTION
       markVerified(owner)
#endif
  :: else
  fi;
  /* A new leader has no acknowledgments to discard, so it meets every process at no cost. */
  for (i : 0 .. VOTERS - 1) {
    SET(i, PROCESS_PRECEDES(c), GET(i, PROCESS_PRECEDES(c)) || (FOUR && elected[c]))
  };
  assert(!IS_STOPPED || !elected[c])
}

inline logNonce(target) {
  if
  :: GET(target, HAS_MOVED) ->
       if
       :: GET(target, NONCE) == 0 ->
            temporary = GET(target, NONCE_COUNT) + 1;
            assert(temporary <= 7);
            SET(target, NONCE_COUNT, temporary);
            SET(target, NONCE, temporary)
       :: else
       fi;
       temporary = GET(target, NONCE);
       SET(target, LOGGED_NONCE(c, length), temporary)
  :: else
  fi
}

/*
 * The first entry after an election by every voter names all of its nonces, the leader's included.
 * Otherwise an entry names every nonce that exists by now, or, with the option, none that the fence
 * could use.
 */
inline appendEntry() {
  length = LENGTH(candidacyLog[c]) + 1;
  candidacyLog[c] = candidacyLog[c] | (c << (2 * length - 2));
  SET(s, LOG, candidacyLog[c]);
  SET(s, ACKNOWLEDGED(c), length);
  SET(s, LACKS_CONNECTION(c), VOTERS == 3);
  if
  :: needsEveryVoter[c] && length == initialLength[c] + 1 -> logNonce(s); SET(s, NONCE, 0)
  :: else
  fi;
  for (i : 0 .. VOTERS - 1) {
    if
    :: GET(i, UNVERIFIED) && GET(i, BARRIER(c)) == 0 &&
         (GET(i, NONCE_ACCEPTED(c)) || !option || !GET(i, HAS_MOVED)) ->
         SET(i, BARRIER(c), length);
         logNonce(i)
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

#ifdef UNVERIFIED_COMMIT
#define FOLLOWER_COUNTS 1
#else
#define FOLLOWER_COUNTS !GET(s, UNVERIFIED)
#endif

inline acceptEntries() {
  adoptTerm(candidacyTerm[c]);
  if
  :: PREFIX(GET(s, LOG), length) != PREFIX(candidacyLog[c], length) ->
       checkFenceBeforeAppend();
       SET(s, LOG, PREFIX(candidacyLog[c], length))
  :: else
  fi;
  if
  :: GET(s, BARRIER(c)) > 0 &&
       GET(s, BARRIER(c)) <= (GET(s, NONCE_ACCEPTED(c)) -> length : BARRIER_LIMIT) ->
       markVerified(s)
  :: else
  fi;
  if
  :: (FOUR -> GET(s, PROCESS_PRECEDES(c)) : !GET(s, UNVERIFIED)) && running[c] &&
       length > initialLength[c] && length > GET(s, ACKNOWLEDGED(c)) ->
       SET(s, ACKNOWLEDGED(c), length);
       count = 0;
       for (i : 0 .. VOTERS - 1) { count = count + (GET(i, ACKNOWLEDGED(c)) >= length) };
       assert(!IS_STOPPED || count < MAJORITY || length <= commitIndex[c]);
       commitIndex[c] = (count >= MAJORITY && length > commitIndex[c] -> length : commitIndex[c])
  :: else
  fi;
  if
  :: VOTERS == 3 && FOLLOWER_COUNTS && !GET(s, LACKS_CONNECTION(c)) &&
       length > initialLength[c] && length > commitIndex[c] ->
       assert(!IS_STOPPED);
       commitIndex[c] = length
  :: else
  fi
}

/* The leader of c connects to the current process of s. */
inline meetProcess() {
  SET(s, PROCESS_PRECEDES(c), 1);
#ifndef KEPT_ACKNOWLEDGMENTS
  for (i : 0 .. VOTERS - 1) {
    SET(i, ACKNOWLEDGED(c), (GET(i, OWN_CANDIDACY) == c -> GET(i, ACKNOWLEDGED(c)) : 0))
  };
#endif
  skip
}

inline endProcess() {
  stepDown();
#ifndef WITNESS_AFTER_RESTART
  endWitnessWait();
#endif
  for (k : 1 .. CANDIDACIES) { SET(s, PROCESS_PRECEDES(k), 0) };
#ifndef RELAYED_COMMIT
  for (k : 1 .. candidacyCount) {
    SET(s, LACKS_CONNECTION(k), GET(s, LACKS_CONNECTION(k)) || (VOTERS == 3 && elected[k] && !running[k]))
  };
#endif
  forgetNonce(s)
}

inline restartServer() {
  endProcess();
#ifndef NO_RULE
  SET(s, UNVERIFIED, 1)
#else
  skip
#endif
}

/* Unlike a restart, this keeps the process ID, which delayed vote requests echo. */
inline expireMarker() {
  stepDown();
#ifndef KEPT_NONCE
  forgetNonce(s);
#endif
#ifndef STALE_WITNESS
  SET(s, HAS_EVERY_REPLY, 0);
  SET(s, HAS_WITNESS, 0);
#endif
  SET(s, AWAITS_WITNESS, GET(s, AWAITS_WITNESS) || !GET(s, UNVERIFIED));
  SET(s, UNVERIFIED, 1)
}

/* Only a retired voter never replies, so the replies need no separate steps, except the witness's. */
inline askWitnesses() {
  count = 0;
  for (i : 0 .. VOTERS - 1) {
    count = count + GET(i, RETIRED);
    SET(s, HAS_WITNESS, GET(s, HAS_WITNESS) || (i != s && !GET(i, RETIRED) && !GET(i, UNVERIFIED)))
  };
#ifdef SINGLE_WITNESS
  count = 0;
#endif
  SET(s, HAS_EVERY_REPLY, GET(s, HAS_EVERY_REPLY) || count == 0)
}

inline acceptWitness() {
  endWitnessWait();
  SET(s, UNVERIFIED, 0);
  forgetNonce(s)
}

/*
 * The command takes longer than the expiry of a marker, and s is the survivor. The bits of
 * partitionedSet name the servers that keep running.
 */
inline recoverServer() {
  recovered = 1;
  restartServer();
#ifndef NO_RETIREMENT
  SET(s, RETIRED, 1);
#endif
#if FOUR && !defined(ONE_EXCLUDED_VOTER)
  SET((s + 1 + option) % VOTERS, RETIRED, 1);
#endif
#ifndef NO_EXPIRY
  count = 0;
  for (s : 0 .. VOTERS - 1) {
    if
    :: ((partitionedSet >> s) & 1) && !GET(s, RETIRED) && count < PARTITIONED -> count++
    :: else -> expireMarker()
    fi
  };
#endif
  skip
}

/* With the option, the server continues on another machine. */
inline leaveDisk() {
  if
  :: option ->
       moveCount++;
       temporary = GET(s, DISK);
       SET(s, OLD_DISK, temporary);
       SET(s, HAS_OLD_DISK, 1);
       SET(s, HAS_MOVED, 1)
  :: else
  fi
}

inline countOtherLosses() {
  count = 0;
  for (i : 0 .. VOTERS - 1) { count = count + (i != s && GET(i, HAS_LOST_DATA)) };
  skip
}

/* The marker proves the old disk, so the server starts verified. The two disks swap roles. */
inline returnToOldDisk() {
  countOtherLosses();
  if
  :: 2 * (count + 1) < VOTERS ->
       returnCount++;
       endProcess();
       temporary = GET(s, OLD_DISK);
       k = !GET(s, UNVERIFIED) && returnCount < RETURNS;
       j = (k -> GET(s, DISK) : 0);
       SET(s, HAS_OLD_DISK, k);
       SET(s, OLD_DISK, j);
       SET(s, DISK, temporary);
       SET(s, UNVERIFIED, 0);
       SET(s, HAS_LOST_DATA, 1)
  :: else
  fi
}

/* The option selects the holder. The deposited disk is an old machine's, as after a move. */
inline depositMarker() {
  depositCount++;
  depositedDisk = GET(s, DISK);
  SET(option, HOLDS_TOKEN, 1);
  SET(s, HAS_DEPOSITED, 1);
  SET(s, HAS_MOVED, 1);
#ifdef COPIED_MARKER
  endProcess()
#else
  restartServer();
  SET(s, AWAITS_TOKEN, 1)
#endif
}

inline rollBackToDeposit() {
  countOtherLosses();
  if
  :: 2 * (count + 1) < VOTERS ->
       lossCount++;
       restartServer();
       SET(s, HAS_LOST_DATA, 1);
       SET(s, DISK, depositedDisk);
       SET(s, AWAITS_TOKEN, 1)
  :: else
  fi
}

inline withdrawToken() {
  for (i : 0 .. VOTERS - 1) {
    if
    :: GET(i, HOLDS_TOKEN) && !GET(i, RETIRED) ->
#ifndef REPEATED_WITHDRAWAL
         SET(i, HOLDS_TOKEN, 0);
#endif
         SET(s, AWAITS_TOKEN, 0);
         SET(s, UNVERIFIED, 0);
         forgetNonce(s)
    :: else
    fi
  };
  skip
}

/* The disk holds any prefix of any earlier log, no vote, and the lowest term that fits. */
inline loseData() {
  term = LAST_TERM(PREFIX(candidacyLog[c], length));
  countOtherLosses();
  if
  :: 2 * (count + 1) < VOTERS && term <= GET(s, TERM) ->
       lossCount++;
       SET(s, AWAITS_TOKEN, 0);
       leaveDisk();
       restartServer();
       SET(s, HAS_LOST_DATA, 1);
       SET(s, TERM, term);
       SET(s, VOTED, 0);
       SET(s, LOG, PREFIX(candidacyLog[c], length))
  :: else
  fi
}

inline checkSafety() {
  count = 0;
  for (i : 0 .. VOTERS - 1) { count = count + !GET(i, UNVERIFIED) };
  assert(!recovered || !PARTITIONED || count <= PARTITIONED);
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
  for (i : 0 .. VOTERS - 1) { SET(i, HOLDS_TOKEN, GET(i, HOLDS_TOKEN) && !GET(i, UNVERIFIED)) };
  for (k : 1 .. candidacyCount) {
    if
    :: !running[k] || LENGTH(candidacyLog[k]) > initialLength[k] -> needsEveryVoter[k] = 0
    :: else
    fi;
    acceptsAnyThree[k] = acceptsAnyThree[k] && running[k] && !elected[k];
    for (i : 0 .. VOTERS - 1) {
      if
      :: !running[k] && !elected[k] -> SET(i, KNOWLEDGE(k), 0)
      :: else
      fi;
      if
      :: !running[k] || GET(i, TERM) > candidacyTerm[k] ||
           (elected[k] -> !FOUR :
              GET(i, VOTE(k)) || (GET(i, TERM) == candidacyTerm[k] && GET(i, VOTED))) ->
           SET(i, PROCESS_PRECEDES(k), 0)
      :: else
      fi;
      if
      :: !running[k] || elected[k] -> SET(i, VOTE(k), 0)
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
    :: j > 0 && (server[j - 1] != server[j] -> server[j - 1] > server[j] :
                 (known[j - 1] != known[j] -> known[j - 1] > known[j] : logged[j - 1] > logged[j])) ->
         temporary = server[j]; server[j] = server[j - 1]; server[j - 1] = temporary;
         temporary = known[j]; known[j] = known[j - 1]; known[j - 1] = temporary;
         temporary = logged[j]; logged[j] = logged[j - 1]; logged[j - 1] = temporary;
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
  && RANK(GET(s, LOG)) <= RANK(INITIAL_LOG(c))
/* A vote that is not counted changes only the voter, and assigns it no nonce. */
#define IS_COUNTED (!elected[c] && !GET(s, VOTE(c)))
#define MAY_MOVE (moveCount < MOVES && !GET(s, UNVERIFIED))
#ifdef UNVERIFIED_CANDIDATE
#define MUST_ASK_EVERY_VOTER 0
#else
#define MUST_ASK_EVERY_VOTER GET(s, UNVERIFIED)
#endif

#define HAS_RESTARTS (lossCount + rebootCount + pauseCount + depositCount + recovered > 0)
#define LAST_KIND (HAS_RESTARTS -> (FOUR -> ANY_THREE : EVERY_VOTER) : VERIFIED_MAJORITY)

active proctype cluster() {
  do
  :: atomic {
       choose(s, 0, VOTERS - 1);
       if
       :: GET(s, RETIRED) -> goto next
       :: else
       fi;
       if
       :: candidacyCount < CANDIDACIES && GET(s, TERM) < TERMS ->
            choose(term, GET(s, TERM) + 1, TERMS);
            length = LAST_KIND;
            choose(option, MUST_ASK_EVERY_VOTER, length);
            d_step { startCandidacy() }
       :: elected[GET(s, OWN_CANDIDACY)] && LENGTH(GET(s, LOG)) < ENTRIES ->
            choose(option, 0, (moveCount + depositCount > 0));
            d_step { c = GET(s, OWN_CANDIDACY); appendEntry() }
       :: candidacyCount > 0 ->
            choose(c, 1, candidacyCount);
            if
            :: MAY_VOTE && IS_COUNTED ->
                 d_step { adoptTerm(candidacyTerm[c]); checkFenceBeforeGrant(); grantVote(); countVotes() }
            :: MAY_VOTE && !IS_COUNTED ->
                 d_step { adoptTerm(candidacyTerm[c]); checkFenceBeforeGrant(); SET(s, VOTED, 1) }
            :: elected[c] && GET(s, OWN_CANDIDACY) != c && GET(s, TERM) <= candidacyTerm[c] ->
                 choose(length, 0, LENGTH(candidacyLog[c]));
                 d_step { acceptEntries() }
            :: GET(s, OWN_CANDIDACY) == c && GET(s, BARRIER(c)) > 0 &&
                 GET(s, BARRIER(c)) <= commitIndex[c] -> d_step { markVerified(s) }
            :: FOUR && elected[c] && running[c] && !GET(s, PROCESS_PRECEDES(c)) &&
                 GET(s, TERM) <= candidacyTerm[c] -> d_step { meetProcess() }
            :: lossCount < LOSSES ->
                 choose(length, 0, LENGTH(candidacyLog[c]));
                 choose(option, 0, MAY_MOVE);
                 d_step { loseData() }
            :: else -> goto next
            fi
       :: rebootCount < REBOOTS ->
            choose(option, 0, MAY_MOVE);
            d_step { rebootCount++; leaveDisk(); restartServer() }
       :: pauseCount < PAUSES -> d_step { pauseCount++; expireMarker() }
       :: RECOVERY && !recovered ->
            choose(option, 0, 2 * FOUR);
            length = (PARTITIONED -> (1 << VOTERS) - 1 : 0);
            choose(partitionedSet, 0, length);
            d_step { recoverServer() }
       :: depositCount < DEPOSITS && !GET(s, UNVERIFIED) ->
            choose(option, 0, VOTERS - 1);
            if
            :: option != s && !GET(option, UNVERIFIED) -> d_step { depositMarker() }
            :: else -> goto next
            fi
       :: GET(s, HAS_DEPOSITED) && lossCount < LOSSES -> d_step { rollBackToDeposit() }
       :: GET(s, AWAITS_TOKEN) -> d_step { withdrawToken() }
       :: GET(s, AWAITS_WITNESS) && !GET(s, HAS_WITNESS) -> d_step { askWitnesses() }
       :: GET(s, HAS_WITNESS) && GET(s, HAS_EVERY_REPLY) -> d_step { acceptWitness() }
       :: returnCount < RETURNS && GET(s, HAS_OLD_DISK) -> d_step { returnToOldDisk() }
       :: else -> goto next
       fi;
       d_step { checkSafety(); normalizeState() };
next:  s = 0; c = 0; term = 0; length = 0; option = 0; partitionedSet = 0
     }
  od
}
