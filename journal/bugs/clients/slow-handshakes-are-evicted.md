# A small node evicted the handshakes of real clients

Found by the project's own test under overload: beside 100 `wait` commands on a node of 128 MiB, `status` timed out in 1 of 6 runs.

**Cause.** Connections without a session polled for one, in no order, and each poll evicted another session. A handshake of over 0.5 s went
before any idle session. On a busy machine the evicted clients repeated their handshakes, which made all handshakes slower.

**Fix.** Connections wait in a queue, and each causes one eviction. Idle sessions go first. A handshake is evicted only if none has succeeded for
0.5 s, and the oldest ones never, up to a quarter of the sessions.

| option | verdict |
| --- | --- |
| never evict a handshake | 42 stalled connections would hold a node for 10 s at a time. |
| a longer time than 0.5 s | The same, because a client gives up connecting after 1 s. |
| first in, first out only | Behind 1,000 stalled connections, a client would wait over 10 s. So after 0.5 s of waiting, the newest is served first. |

A slow client cannot be told from a connection without a token, so it can still be evicted while all other handshakes stall too.

**Cost.** During a flood, a quarter of the sessions turns over only every 10 s.

**Tests.** `SessionQueueTest`, and three in `test_service_memory.py`, of which we ran three copies at once on two cores:

| test | before | after |
| --- | --- | --- |
| `test_clients_beyond_the_sessions…`, with a request 1 s after its handshake | 3 of 3 failed | passed |
| `test_stalled_handshakes_that_reconnect…` | 2 of 3 failed; 20 to 48 s | passed in 3 to 4 s |
| `test_long_polls_leave_sessions…` | 1 of 3 failed; 72 to 75 s | passed in 40 to 43 s |
