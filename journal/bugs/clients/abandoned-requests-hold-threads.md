# Requests whose clients had left held a node's threads

Found by the developers, which are models. Each abandoned write to a full disk took a transfer thread for 20 s, also if it had only been queued.

**Cause.** The server checked the connection once, before it queued the request.

**Fix.** It checks again before the handler starts, and twice a second while it runs. A closed connection aborts the request's storage operations.

**Cost.** Two checks of the connection a second for each running request.

**Test.** `test_requests_whose_clients_have_left_delay_no_other`.
