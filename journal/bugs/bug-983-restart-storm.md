# Bug 983: clients returned slowly after a power loss of all servers

- **Found by:** a model, in [a run with 2,016 client processes](../separate-hosts.md).
- **Symptom:** The last client served after 19 s on servers of 4 cores, and after 9 to 13 s on 8 cores.
- **Cause:** Clients repeated their TLS handshakes until there was a quorum, on the event loops. The servers' own connections waited behind them, which delayed the start and the election.
- **Fix, in part:** Handshakes run on a pool with servers first, a starting server holds its clients, and clients probe less after an outage. The last client serves after 5 to 9 s.
  [The design](../restart-storm.md) has the runs and what remains.
- **Still open:** `known-bugs/cases/restart_storm_is_slow.sh` shows a smaller storm: 9.2 s for 200 clients on three busy CPUs, against 4.7 s for two.
- **Cost:** No load or commit takes another path. A handshake changes threads, which was not timed by itself.
- **Tests:** `TlsHandshakeTest`, `HandshakePoolTest`, `StartingServerTest`, `RebalanceTest`.
