# A silent name server and one lost node stopped the cluster

- **Found by:** a tester, which is a model.
- **How it showed:** Four nodes of five answered 503, although their etcd members had a quorum. Clients failed too.
- **Cause:** Each new connection made its own lookup of 5 s, within a timeout of 1 to 3 s.
- **Fix:** `poll_host` resolves each name on its own thread, and keeps the last good addresses. The transport, the etcd client and
  the API client all take them from there.
- **Test:** `test_nodes_and_clients_outlast_a_silent_first_name_server` in `test_host_names.py`.
- **Cost:** With slow lookups, a new connection waits up to 100 ms, and may try the old address of a replaced machine until the
  lookup ends. etcd still resolves its peers by itself.
