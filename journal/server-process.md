# The server process and its launcher

These choices were made by reasoning about operator mistakes; none was measured.

| Problem | Rejected | Chosen |
|---|---|---|
| Two servers on one directory | A lock file: operators delete "stale" ones, and the second server then starts. The JDK cannot lock a directory. | `flock` on the directory itself, through the foreign function API. It is retried for 2 s, because a killed process holds it until its memory is freed. |
| A lost disk must rejoin, but a mistyped path must not serve | Keeping the identity only in the data directory, where a wiped server forgets who it is | The configuration holds the identity, and the directory a copy to check. A missing directory is refused. An empty one joins. Only `init` writes the `bootstrap` marker. |
| A local server's port is taken while it is down | Ports from the kernel's ephemeral range, which any outgoing connection can take | Free ports from 10,000 up to that range |
| A `pid` file outlives its process | Trusting the number | The process's command line must name this server's configuration. The class path moved to the environment so that the JDK's view of the command line includes that path. |
| A rebuild rewrites the jars of a running cluster | One library directory | One directory for each checksum of the sources |
| SIGTERM gives exit code 143 | `sun.misc.Signal`, an unsupported API | The shutdown hook closes the server and halts with 0. Other hooks, such as a flight recording's dump on exit, may be cut short. |

A TOML sample saved in 29 ways gave the same values in 16. The other 13 were refused with the key or line,
and none was misread.
